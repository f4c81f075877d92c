# Four corrected hours, days apart, threw away what a week had taught

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** Firm kW fell from 18.4 to 0.
- **Cause:** Houses were learned afresh if the file spanned two days, however few values it had.
- **Fix:** The hours with values are counted, for each device.
- **Test:** `TestAHistoryTeachesTheSameInWhateverPartsItComes` in internal/decide/forecast
