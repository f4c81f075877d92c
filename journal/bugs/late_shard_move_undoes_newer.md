# A slow move of shards undid a later one

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It got 204, and took every shard back.
- **Cause:** The note that comes before an admin's act named nothing to check.
- **Fix:** It names each shard, or the server that is drained. It is also remembered under the request's id, so a repeat does not act after a later move.
- **Test:** `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/server/everychange_test.go
