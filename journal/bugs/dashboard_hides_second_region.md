# The dashboard mixed the clusters of one Prometheus

- **Status:** fixed
- **Found by:** trying two regions on 5446114d
- **How it showed:** "Last backup" showed an hour, where the other cluster's was ten days old.
- **Cause:** The alert rules told clusters apart, and the dashboard did not.
- **Fix:** Every query selects the job and the cluster that are chosen at its top. It was not opened in Grafana.
- **Test:** `TestEveryPanelOfTheDashboardShowsOneCluster` in cmd/rebound
