# The report was about 0.1 kW a home low for heavy houses after sunset

- **Status:** fixed. What is left in deep cold is in [cold_heavy_houses_underreported](cold_heavy_houses_underreported.md)
- **Found by:** the review of 83ba994
- **How it showed:** `all-inverters` was 0.099 off in mid-cut, and `all-strips` and `real-homes-cold` 0.12 and 0.11 in the first quarter hour.
- **Cause:** The baseline was the draw that would hold each house steady. As the sun goes, inverters fall behind and then make it up, and single-speed units draw more at once, to warm their walls.
- **Fix:** An inverter's baseline runs its control loop on from where it was last seen. Heaters that cycle over walls keep their kind's recent surplus, which dies away in 45 minutes.
- **Test:** `TestTheBaselineOfHeavyHousesFollowsThemThroughSunset` in internal/decide/forecast/baseline_test.go; `TestGuardsHoldInEveryKindOfScenario/all-inverters` in internal/verify/sim/virtual
