# The report was 0.9 kW a home too low in rooms with light air and heavy walls

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `preheated-rooms` failed `reported`.
- **Cause:** There were two. Coarse sensors were never let show walls, so the heat that walls gave in the cut passed for a thaw of 12 °C. And once walls were known, held homes could not correct the weather at all, so a warm spell that ended during preheating was kept all evening.
- **Fix:** Light air shows its walls through a coarse sensor, after its first six lessons. Heavy houses correct the weather in an event where the miss is plainly more than their walls explain. [Baselines over walls](../baselines-over-walls.md) has the figures.
- **Test:** `TestWallsBehindCoarseSensorsAreNotTakenForAThaw`, `TestCoarseSensorsGiveLightHousesNoWalls` and `TestHeavyHousesShowAWarmSpellsEndWhilePlansDisturbThem` in internal/decide/forecast/baseline_test.go
