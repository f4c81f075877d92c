# Homes behind hubs were held for a preheating that they could not have

- **Status:** fixed
- **Found by:** tracing drawn night 21003
- **How it showed:** In the two hours before a second cut, the load fell by up to an eighth and homes cooled. Over 5% were cold as it began, and it gave 0.54 kW a home of 0.8.
- **Cause:** A hub gives no boost, but its homes were put on turns with the rest. A turn only restores the resident's setpoint, so every step without one took heat away.
- **Fix:** They are left free until the cut. The same night recovers in 102 minutes, and its second cut gives 0.72.
- **Cost:** With 12 hours' notice and ample room, turns did leave homes a little warmer in the planner's model. `notice-and-export` behind hubs, at a scale of 0.002, is admitted 1.07 and 1.10 kW a home on seeds 41 and 42, where it was 1.10 and 1.12. The first still gives 1.18. Night 51 is admitted 0.78 as before, and gives 0.85 for 0.80. Night 21005, whose transformers bind, is still late.
- **Test:** `TestAHomeBehindAHubIsNotHeldForPreheating` in internal/decide/planner/allocate
