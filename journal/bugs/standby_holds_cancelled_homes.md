# An OpenADR standby can hold homes again for an event that was cancelled

- **Status:** open
- **Found by:** a test of the fixes to the bridge
- **How it showed:** The client confirmed 24 cancellations, and the bridge's host failed two minutes later. A standby started from a copy in the cancelled cut, and held eleven homes for up to 21 minutes, with no settlement row.
- **Cause:** A standby rebuilds what is booked, and that is the old hold until its take-back is answered. The answer waited six minutes.
- **Fix:** In part. A confirmed take-back of a hold that is over about ten minutes off is now answered at the next look, which mends that case. It is left where the host fails before that look, the servers are out of reach, or the hold is nearer or has begun. The standby cannot then tell whether the room is free. Leaving the event out would restart held rooms together with no booking, and sending nothing would stop every removal in the account.
- **Cost:** Such a home is held until its booked end at the latest, and its restart is booked.
- **Test:** `TestAConfirmedTakeBackIsAnsweredAtOnceIfItsHoldIsFarOff` in device, and `TestAStandbyStillHoldsARoomWhoseTakeBackIsUnanswered` in internal/bridge/vtn for what is left
