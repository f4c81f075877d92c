# A server of the old cluster joined the restored one uninvited

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With an empty store it was a voter within seconds.
- **Cause:** Joining did not compare the cluster with the one that the server had belonged to.
- **Fix:** It does, and says how to invite the host.
- **Test:** `TestAnEmptyDiskJoinsNoOtherCluster` in internal/cluster/replica
