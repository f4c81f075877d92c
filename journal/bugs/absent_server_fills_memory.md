# The log kept for an absent server filled the others' memory

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With 32 shards they passed 1 GiB.
- **Cause:** Each group kept up to eight more stretches, with no budget for the server.
- **Fix:** All groups share a budget of 64 MiB, or twice their states if that is more, and many groups checkpoint sooner. A server that has been away needs a snapshot sooner.
- **Test:** `TestTheLogKeptForAnAbsentServerHasABudget` in internal/verify/sim/cluster
