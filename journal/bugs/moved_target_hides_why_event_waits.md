# A moved target hid why a restored event waits

- **Status:** fixed
- **Found by:** a test of 806cb21f on the real programs
- **How it showed:** A target was moved in the three minutes before a cut, and a backup of that time was restored. The API said that the event waits to be confirmed. `event show` and the console gave no reason. No release had this.
- **Cause:** Both showed the latest target's reason in place of the event's, which also tells of a restore or a successor.
- **Fix:** An event with no cut has no ask that stands, so both show its own reason.
- **Cost:** None.
- **Test:** `TestAMovedTargetHidesNoReasonOfARestore` in internal/operate/cli; `TestScreensSayWhatAChangeDoes` in internal/operate/console
