# Stepped limits exhausted memory

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** About 80 orders, each with a week of quarter hours, took a server of 32 homes past 1 GiB.
- **Cause:** Every change of a setting logged every order's steps twice in every shard. A profile also showed each section holding a copy of every limit for every order. Sending the steps only once did not help by itself.
- **Fix:** The log has only steps that the shard lacks, and orders that overlap share one copy of a limit.
- **Test:** `TestALimitsStepsAreLoggedOnce` in internal/state/shard
