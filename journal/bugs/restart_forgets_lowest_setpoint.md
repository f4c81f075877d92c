# A restart of an OpenADR bridge forgot the week's lowest setpoints

- **Status:** fixed
- **Found by:** a test of the fixes to the bridge
- **How it showed:** Twelve homes had been set to 12.5 °C. After a restart ten of them were held, and the setpoint in force fell to 10.6 °C.
- **Cause:** The lowest setpoints were stored only with some other change, and a quiet week has none.
- **Fix:** They are stored within a minute of changing. A lost file or an old copy still lacks them until they come round again.
- **Cost:** Up to one more write of `events.json` a minute, while they change.
- **Test:** `TestAWeeksLowestSetpointStandsForTheSchedule` in internal/bridge/vtn
