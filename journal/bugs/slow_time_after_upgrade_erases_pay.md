# A slow time soon after the upgrade erases pay

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** A time five hours behind, for 25 minutes, took a finished cut from 25 kWh to none.
- **Cause:** Format 5 did not count the time that its saves had seen, so minutes on the wrong time outweighed them.
- **Fix:** Such a save counts for as long as a save is shelved.
- **Test:** `TestNoLeapOfTheTimeLeavesPayBehind` in shard
