# A reading with no time was counted as used
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** One stamped 0001-01-01 was answered as used.
- **Cause:** It covered no minute, so it passed for a repeat.
- **Fix:** A reading that covers no minute is `too_late`.
- **Test:** `TestAReadingWithNoTimeIsTooLate` in internal/decide/forecast/overload_test.go
