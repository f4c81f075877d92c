# A second region hid a dead cluster

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With two clusters in one Prometheus, no alert fired when one died.
- **Cause:** The rules added up everything that was scraped, and none had been seen to fire (K80).
- **Fix:** Each rule goes by job and cluster, and a cluster that is scraped but has stopped answering has no majority.
- **Test:** `TestEachAlertFiresForOneClusterBesideAHealthyOne` in internal/server, with Prometheus' own tool
