# Two devices counted as four witnesses when their shard moved

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Two devices that were a day ahead moved the cluster's time by a day.
- **Cause:** The old owner and the new both remembered them, and the ballot added up every server's seats.
- **Fix:** Each statement names its witness, and only the newest of each counts.
- **Test:** `TestADeviceThatTwoServersHeardIsOneWitness` in internal/cluster/timekeeper
