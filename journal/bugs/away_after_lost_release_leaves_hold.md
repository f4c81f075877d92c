# Away after a lost release leaves a hold

- **Status:** fixed
- **Found by:** the independent test of the hub after 36e38703
- **How it showed:** The order that ended a hold was lost, and the resident chose Away. Back from it, 19 °C stayed as theirs.
- **Cause:** No hold was put aside once the hub had sent its end.
- **Fix:** It is put aside if the thermostat still shows it.
- **Test:** `TestAPresetMaySaveAHoldWhoseEndWasLost` in internal/hub/steward
