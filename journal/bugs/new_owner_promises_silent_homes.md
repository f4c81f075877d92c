# A new owner promised homes that had been silent for four minutes
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A call just after a failover got 98 kW on them.
- **Cause:** A new owner took every device as present until it could have heard it, unless a save of up to 15 minutes ago showed it away.
- **Fix:** Owners commit who is unavailable, within ten seconds of a change. That costs a small log entry in each shard, at most every ten seconds.
- **Test:** `TestANewOwnerPromisesNothingOnHomesThatTheLastFoundSilent` in internal/decide/owner/aim_test.go
