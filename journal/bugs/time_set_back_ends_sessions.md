# A time that is set back by mistake ends sessions

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** The time was set 13 hours back, and put right 20 s later. A session of 12 hours got 401.
- **Cause:** `redateSessions` shortens a session by whichever time a sweep has, and nothing lengthens it again.
- **Fix:** A session keeps its leader's timer. Once it has been shortened, each sweep dates its end by that, and never past the first. So does the last hour of one that cannot be reviewed. A request between the correction and the next sweep may still get 401. If all servers have restarted and that leader's machine has rebooted, nothing knows its age, so it stays short.
- **Test:** `TestATimeThatIsSetBackAndPutRightLeavesASessionItsLength` and `TestNoLaterTimeLengthensASessionThatBeganOnClocksAhead` in internal/state/control
