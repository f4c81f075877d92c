# Units that read warm were taken to have heat to spare

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** They were paid 30 kWh for 47, and stayed cold.
- **Cause:** Debt was the setpoint less the reading.
- **Fix:** It is measured from where the room rests. See [the room as a witness](../the-room-as-a-witness.md).
- **Test:** `TestDevicesThatObeyAndMisreportFareAsSoundOnesDo` in internal/decide/owner, and `TestAHistoryShowsAWarmSensorBeforeItsHeaterHasRun` in internal/decide/forecast
