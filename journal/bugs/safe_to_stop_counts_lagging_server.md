# safe-to-stop counted on a server that was over a minute behind

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** After the stop no change was confirmed.
- **Cause:** Ready meant only that the gate had once opened.
- **Fix:** Leaders name the servers that lack what was committed three seconds ago. Health, `/readyz`, removals and `safe-to-stop` do not count those, and the last also asks each server afresh.
- **Test:** `TestAFollowerThatGetsNoEntriesIsNotCountedOn` in internal/verify/sim/cluster
