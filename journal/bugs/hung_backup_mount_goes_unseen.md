# A hung mount stopped backups with no alarm

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Hourly backups were 12 hours old on a healthy cluster, and the server did not exit on SIGTERM.
- **Cause:** The chore called the storage itself, with no limit, and a stop waits for every chore.
- **Fix:** Calls to the shelf run apart, and are given up at a stop, when a probe has had no answer for 30 s, or after six hours.
- **Test:** `TestStorageThatHangsHoldsUpNeitherTheCallerNorTheSource` in internal/cluster/backup. The probe needs a hung mount, and has no test in Go.
