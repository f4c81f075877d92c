# A timed hold outlasted a tightened comfort floor

- **Status:** fixed
- **Found by:** an independent test of the bridge, on three servers with a stand-in for ecobee and 60 baseboards
- **How it showed:** A floor was tightened to 1 °C at 16:10, and its hold of 1.9 °C stayed until 20:30. The room was 2.1 °C under its setpoint.
- **Cause:** Such a hold was only given the first end that had room, and there was none. Other devices take a new floor with no room, and run at it by themselves.
- **Fix:** The hold is removed with no booking, as for a medical home. That goes by its offset, and not by the floor that its plan names, which a moved end can lower.
  With all 200 floors tightened on derated transformers, 136 holds could still be too deep half an hour later. Now none can, if the links are up. What binds is the pace of one home a minute on each transformer.
- **Test:** `TestATimedHoldThatWouldPassATightenedFloorIsRemovedAtOnce` in internal/decide/owner, and `TestNoTimedHoldOutlastsATightenedFloorWhereThereIsNoRoom` in internal/verify/sim/virtual
