# A cut that was moved got almost nothing from timed holds

- **Status:** fixed
- **Found by:** the test of peaks that are moved, on drawn fleets
- **How it showed:** Within four hours of a cut, an amendment to another start was offered 6 kW of 839.
- **Cause:** A thermostat stores one hold, so each was busy with the old event's. Only its end could move, and holds that are timed for one start give another too little in its first minutes or its last.
- **Fix:** A hold that has yet to begin is taken back if its cut has moved. The offer supposes that, and a new hold a quarter of an hour later. That alone admitted 0.5 kW a home where a fresh call had 0.87, since the old restarts were still charged. With the ledger supposed without them it admits 0.88 to 0.90, and homes give 0.95 to 1.05.
- **What is left:** A hold that is still on its way cannot be taken back, so an amendment in the first minutes after a call can still get little.
- **Test:** `TestACutThatIsMovedGetsNewTimedHolds` in internal/verify/sim/virtual
