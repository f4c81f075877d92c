# A restore that filled its disk could not be tried again

- **Status:** fixed
- **Found by:** a lead from an outside check of 46ec69a
- **How it showed:** The second attempt said that it would replace a cluster's keys.
- **Cause:** The first left half of the servers' directories behind.
- **Fix:** A founding that fails removes what it wrote.
- **Test:** `TestAFoundingThatFillsItsDiskCanBeTriedAgain` in internal/cluster/setup
