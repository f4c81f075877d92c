# A move that a restore hid until the cut's end lost the home its row

- **Status:** fixed
- **Found by:** `TestPay`, on seed 2016
- **How it showed:** A home moved just before a backup, which was restored as its cut ended. It had made the cut, and got no row.
- **Cause:** Its new stay was first seen after the cut, and the backup did not have it armed. So it was taken to have come into the scope too late.
- **Fix:** A stay that takes over from one in the event's scope is never late.
- **Cost:** None.
- **Test:** `TestAMoveThatIsFirstSeenAfterAnUnwatchedCutLosesNoRow` in internal/decide/settle
