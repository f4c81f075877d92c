# A bridge that ran from a copy recorded an override a second time

- **Status:** fixed
- **Found by:** the seeded test of both drivers, on seed 91958
- **How it showed:** One bridge recorded a dismissal. Another started from an older copy, found the hold gone, and recorded it again.
- **Cause:** A copy took up the servers' last override only if their last note had a higher number than its own. Here it had the same.
- **Fix:** A copy takes it up whatever the numbers are.
- **Cost:** None
- **Test:** `TestACopyWhoseLastNoteHasTheNumberOfAnOverrideDoesNotRecordItAgain` in internal/bridge/account
