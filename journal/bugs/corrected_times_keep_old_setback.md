# A corrected history never moved or removed a home's setback
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** A week was imported five hours early, and then rightly. The forecast for 09:00 stayed at 189 kW, where 363 was true.
- **Cause:** A history could give a schedule only to a heater that had none.
- **Fix:** A habit marks the half hours that came from histories, and those are [learned again from the latest figures](../histories-in-parts.md). What a device has reported stays.
- **Test:** `TestAnyRunOfImportsTeachesWhatTheLatestFiguresWould` in internal/decide/forecast
