# New reads got 400 in an upgrade

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** While 982751f3 owned a shard, tonight's list, wear and pickups were refused as bad requests.
- **Cause:** An older owner finds a new sort of query empty, and its refusal was passed on.
- **Fix:** That refusal becomes 409 with the reason, for every sort of query.
- **Test:** `TestAQueryThatAnOlderOwnerDoesNotKnowIsNotTheCallersFault` in internal/cluster/host
