# Two raises were promised the same kW

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** One event was lowered and raised again, and another was then raised into the same room. Homes that draw 363 kW were promised 494.
- **Cause:** A raise was admitted on a kept figure. What dropped that figure knew another event only by its highest minute, past ones included.
- **Fix:** Each raise is planned when it is asked for. See [changes take turns](../changes-take-turns.md). An offer that stands now compares its rivals' promises minute by minute.
- **Cost:** A raise takes a search on each partition, as a call does.
- **Test:** `TestARaiseIsPlannedOnWhatHomesHaveLeft` in internal/decide/owner, and `TestRivals` in internal/verify/sim/cluster
