# Taking over from pickups committed more than a transformer's limit

- **Status:** fixed
- **Found by:** `go run ./acceptance -winter -seed 1`
- **How it showed:** An hour after power returned, the record committed and granted 72 kW on a limit of 63.7. The true load stayed under it.
- **Cause:** A device in a pickup is charged for its turns and for its old caps. That charge comes with no booking, and the next booking committed all of it. A plan that repeated the turns added nothing to it, so no bound applied.
- **Fix:** The ledger also sums the plans alone, and refuses what takes them past the limit. It commits no more than the limit. The planner leaves those minutes out of the repeated turns, which are replaced within minutes anyway.
- **Not chosen:** Taking the old caps away first would cost every device another plan, and leave one that restarts with half of its heat.
- **Tests:** `TestTakingOverFromPickupsNeverCommitsMoreThanTheLimit`, `TestATakeOverCannotTakePlansPastTheLimit`
