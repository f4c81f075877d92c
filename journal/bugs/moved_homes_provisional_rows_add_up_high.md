# After an upgrade from 982751f3, a feeder's provisional rows can add up to a few watt-hours too much

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** If a home changed shards in a cut under 982751f3 or earlier, its feeder's provisional rows add up to 1 to 10 Wh more than the report.
- **Cause:** By reading: a home's luck is pooled in one shard, which needs the figure that the home brought there. Those releases saved none, so each shard pools its own part.
- **Fix:** None has been tried. It would need the shards to exchange the parts of such a home.
- **Test:** None
