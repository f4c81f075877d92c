# A JSON key given twice passed every limit, and erased the record

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `retention_days` was sent as a huge number and then as null. The number was taken, overflowed, and the next sweeps erased every action.
- **Cause:** The body was checked as a map, where the last key wins, and decoded again into a struct, where null changes nothing and case is ignored.
- **Fix:** Every body must be one JSON value in UTF-8 with no key twice, and names must match in case. The check and the decoding now see the same value.
- **Test:** `TestEveryRouteRefusesWhatItDoesNotUnderstand` in internal/operate/api/everyroute_test.go
