# A corrected meter reading was counted as used and not shown
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 42 kW, sent again as 37, went on showing as 42.
- **Cause:** A correction changed the minutes that were kept, but not the newest reading or one that waited to be learned.
- **Fix:** It replaces those too.
- **Test:** `TestTheNewestReadingCanBeCorrected` in internal/decide/forecast/overload_test.go
