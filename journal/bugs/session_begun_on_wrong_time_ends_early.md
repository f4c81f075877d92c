# A session that begins on a time that was set back ends when it is put right

- **Status:** open
- **Found by:** the review of cbbc8270
- **How it showed:** The time was set 13 hours back, an admin signed in, and the time was corrected. That session then got 401.
- **Cause:** By reading: its first end comes from the wrong time, and no later dating passes that.
- **Fix:** None was tried.
- **Test:** `TestASessionThatBeganWhileTheTimeWasSetBackStillEndsWhenThatIsPutRight` in internal/state/control expects the fault
