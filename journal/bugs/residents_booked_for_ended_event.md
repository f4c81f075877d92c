# Residents were told of an event that had ended

- **Status:** fixed
- **Found by:** the independent test of the fixes to pay and keys
- **How it showed:** After tomorrow's event was cancelled, a receiver that had been down got `event.booked` for today's, too late.
- **Cause:** After e8b74cb3, being freed of any later event counted as news to correct.
- **Fix:** Only an event that has begun does.
- **Test:** `TestBeingFreedOfALaterEventBringsNoNewsOfOneThatHasEnded` in internal/state/control
