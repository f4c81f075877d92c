# A follower put off a shard's entries for two minutes

- **Status:** fixed
- **Found by:** `TestRivals`, in one seed of 2,000
- **How it showed:** With no fault, one server had yet to apply 58 committed entries of a shard, two minutes after the last. A read would have made it catch up.
- **Cause:** By reading: a change that came while a call was being decided put off its own event's shards for as long as a decision may take. The decision cut that short only for the call's shards.
- **Fix:** Shards wait so long only if the call that is being decided has them all.
- **Cost:** None.
- **Test:** None of its own. The seed that showed it passes with the fix, and `TestRivals` requires every replica to catch up.
