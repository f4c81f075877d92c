# An OpenADR standby can hold homes again for an event that was cancelled

- **Status:** open
- **Found by:** a test of the fixes to the bridge
- **How it showed:** The client confirmed 24 cancellations, and the bridge's host failed two minutes later. A standby started from a copy in the cancelled cut, and held eleven homes for up to 21 minutes, with no settlement row.
- **Cause:** A standby rebuilds what is booked, and that is the old hold until its take-back is answered. The answer waited six minutes.
- **Fix:** In part. Every take-back that the client confirms is now answered at the next look, within about 20 s. And a standby that is told of a take-back which can still land sends that in place of the hold. That covers every medical exclusion and release, and any cancel whose hold is not yet due.
  What is left is a host that fails after it has sent a cancellation and before the servers have the answer, with a standby that starts once the hold is due. That standby knows exactly what it would if the host had failed just before sending, when the rooms are held, and OpenADR has no way to ask which events a client has. Leaving the events out would then restart those rooms together with no booking. Sending nothing, as b74b1ce9 did, keeps them held to their ends, and stops every removal in the account.
- **Cost:** Such a home is held until its end can be brought forward, and its restart is booked.
- **Test:** `TestAConfirmedTakeBackIsAnsweredAtOnce` in device, and `TestAStandbySendsATakeBackThatCanStillLandInPlaceOfTheHold` in internal/bridge/vtn. `TestAStandbyStillHoldsARoomWhoseTakeBackIsUnanswered` there expects what is left
