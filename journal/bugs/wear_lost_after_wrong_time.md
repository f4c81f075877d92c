# Wear was lost after a wrong time

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After some minutes 12 hours ahead, three hours of overload showed as none.
- **Cause:** The mark of filed meters is 20 hours old, but was taken back only if it was in the future.
- **Fix:** It is taken back if it is later than could be due.
- **Test:** `TestWearIsCountedAfterATimeThatWasAhead` in internal/decide/owner
