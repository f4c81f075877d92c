# A corrected history never changed a battery's habit
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** After a week with the wrong sign was corrected, the forecast for 03:00 stayed at 61 kW, where 352 was true.
- **Cause:** A history could give a habit only to a battery that had none.
- **Fix:** As for [a heater's setback](corrected_times_keep_old_setback.md).
- **Test:** `TestAnyRunOfImportsTeachesWhatTheLatestFiguresWould` in internal/decide/forecast
