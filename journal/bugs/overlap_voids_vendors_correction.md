# Once some hours had been sent twice, a vendor's correction was ignored

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** The forecast was 174 kW where 201 was true, which hid load.
- **Cause:** The first fix for histories in parts kept only each day's total, and gave that up after any repeat of part of a day.
- **Fix:** Each device's imported hours are kept, and the sum is added up again from those. See [the options](../histories-in-parts.md).
- **Test:** `TestAHistoryTeachesTheSameInWhateverPartsItComes` in internal/decide/forecast
