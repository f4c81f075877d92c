# A restarted hub can undo a setback to the value that it had held

- **Status:** fixed
- **Found by:** the independent test of the fixes to the hub and protection
- **How it showed:** A hub that stops in a cut gives back 21 °C. The resident later chooses 19, which was the held value, and the restarted hub sets 21.
- **Cause:** A stopping hub left before it could tell its bridge's echo from the thermostat's answer, so it took that value for its own.
- **Fix:** It stays for the ten seconds in which any order settles, and with Home Assistant repeats the order as it goes. A hub that is killed in those seconds keeps the doubt, as does one whose computer reboots within 15 minutes with Home Assistant. A limit in time would instead have left a home cold for good where the last order was lost.
- **Test:** `TestAStoppedHubKeepsASettingThatItOnceHeld` in internal/hub/steward, and `heldRooms` in internal/hub
