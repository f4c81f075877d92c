# A preview could come before the booking of a cancel

- **Status:** fixed
- **Found by:** `TestOnlyWhatWasConfirmedIsDone`
- **How it showed:** On a busy machine, a dialog showed what was left beside an event whose cancel had been confirmed. That was not seen again in 25 tries.
- **Cause:** A preview waited two seconds at most for the change before it, whose old plans then still took room. This is the likeliest cause, and was not traced.
- **Fix:** A preview waits until its partition has booked every earlier change.
- **Cost:** None.
- **Test:** `TestNothingIsOfferedBesideAChangeThatHasYetToBeBooked` in internal/decide/owner
