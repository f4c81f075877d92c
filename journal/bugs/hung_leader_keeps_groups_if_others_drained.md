# A leader with a hung disk kept its groups when the others were drained

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** No change was answered.
- **Cause:** It could only hand over, and only to a fit server.
- **Fix:** A leader whose write has taken four seconds falls silent and does not stand, if the others make a majority with disks that work.
- **Test:** `TestALeaderWithAHungDiskIsReplacedEvenByADrainedServer` in internal/verify/sim/cluster
