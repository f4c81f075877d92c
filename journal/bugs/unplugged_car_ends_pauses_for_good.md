# One unplugging ends a charger's pauses for good

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** After a car was unplugged 10 s into a pause, the next drew 1,440 W under a cap of 0.
- **Cause:** Any session that ended within 30 s of a pause taught the hub that pauses end sessions.
- **Fix:** One that was unplugged or stopped by hand teaches nothing. The lesson is also taken back if that shows within 30 s, as with a charger that gives no reason.
- **Test:** `TestACarThatIsUnpluggedInAPauseTeachesNothing` in internal/hub/steward, and `TestWhatAChargersCallsTellOfItsCar` in internal/hub/ocpp
