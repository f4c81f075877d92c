# A water setpoint was read as a frost setting

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** A transformer carried 69 kW on a limit of 58.8.
- **Cause:** Any setpoint over 32 was taken for Fahrenheit, so the heaters left the forecast.
- **Fix:** Beside a room in Celsius it is converted only if that makes it about the room's. Otherwise need goes by where the room rests.
- **Test:** `TestDevicesThatObeyAndMisreportFareAsSoundOnesDo` in internal/decide/owner
