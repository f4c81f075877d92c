# An extension that was admitted nothing took half of another event's kW in the report
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It was credited 119 kW, and the event that had all 202 got 121.
- **Cause:** Each minute was shared by the events' peak promises.
- **Fix:** It is shared by what each was promised for that minute.
- **Test:** `TestEachMinuteIsSharedByWhatWasPromisedForIt` in internal/decide/settle/report_test.go
