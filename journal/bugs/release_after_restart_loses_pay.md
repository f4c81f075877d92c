# A home that was released or unenrolled just after a restart lost its credit
- **Status:** fixed
- **Found by:** an outside check of e7fa94a
- **How it showed:** Servers were down for a whole cut, and homes were released afterwards, before any device had spoken. That was dated before the cut, so they were credited nothing.
- **Cause:** One time served both to judge a change, which must err early, and to date it.
- **Fix:** It is dated by the clocks. If they prove to have been ahead, settlement takes it from when that is found, and a release's row in the record keeps their date, as a cancel's does.
- **Test:** `TestAReleaseOnAnUnwitnessedTimeIsSettledFromWhenItWasMade` and `TestAHomeThatIsUnenrolledOnAnUnwitnessedTimeIsSettledUntilThen` in internal/decide/owner
