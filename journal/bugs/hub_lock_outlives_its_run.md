# A hub's lock can outlive its run, in a program that starts others

- **Status:** fixed, if the cause is as read
- **Found by:** `TestAChargerIsPairedForWSSAndTheFirstCard`, once, on a busy machine
- **How it showed:** A hub that was stopped and started in one process was told that a hub is already running.
- **Cause:** By reading. The lock was given up by closing its file, and a child process has a copy of that until it has started. Other tests were starting some.
- **Fix:** The lock is given up before the file is closed.
- **Test:** That one, which showed it only by chance.
