# First plans on tight transformers held homes to their floors

- **Status:** open in part. No home reaches its floor. But in three runs of the script's last five, 3 or 4 transformers passed the highest no-event peak, where it allows 1. Its call now gets about 80 kW; at 64 to 72 kW, four runs of 23 failed. Thermostats put in random phases, with no event, would fail it about once in eleven runs.
- **Found by:** the review of 83ba994
- **How it showed:** With links lost after arming, 65 of 200 homes ran at the floor unbooked, and 8 of 10 transformers got added overload.
- **Cause:** Until a device answers, the ledger allows it its normal draw even while it is off, so first plans had too few turns for all. A home that joined later was sent a plan with its turns trimmed away, made for neighbours' plans that never arrived. Homes that were let go together came back together.
- **Fix:** Homes that first plans would chill are left out. A trimmed plan ends before its home is too cold, latecomers wait for their neighbours' answers, and homes leave out of step (../last-homes-on-a-tight-transformer.md). The script's call gets 64 to 72 kW, against 99 at 83ba994.
  The peaks that remain come hours into a blind recovery, while a few homes still take turns beside many free ones. Later plans can hold a freed home again (../holding-homes-again.md); that has not been tried in first plans.
- **Test:** `TestFirstPlansAloneStillTakeTightStreetsPastTheirPeak`, which is expected to fail, and `TestFirstPlansAloneTakeNoHomeToItsFloor` in internal/decide/owner; `TestALatecomersOnlyPlanTakesNoHomeToItsFloor` and `TestHomesThatAreLetGoDoNotComeBackInStep` in internal/decide/planner/floor_test.go
- **Last seen:** In two runs of four. In one, the highest peak came 13 hours after the start, with 15 of 20 heaters in step and nearly all free. The script has no history, so their periods are not known when the plans are made.
- **Since then:** Homes [leave first plans one by one](../room-in-a-recovery.md), and no longer in batches. The script then held in 8 runs of 12, with starts a few minutes apart, against 1 of 6. With its own start, at c4dd77ee, it still failed three runs of four.
- **Measured again:** In five runs each, 3 to 8 transformers of 10 got added overload at 046e874a, and 3 to 7 at 48357e75, with 8 in a sixth. No home reached its floor.
