# A raise was promised on homes that tomorrow's event had used up

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Under a programme's limit, a raise was promised 92 kW and gave 59.
- **Cause:** The kept figure went only by events that spend the same heat.
- **Fix:** Each raise is planned when it is asked for. See [changes take turns](../changes-take-turns.md).
- **Cost:** A raise takes a search on each partition, as a call does.
- **Test:** `TestARaiseIsPlannedOnWhatHomesHaveLeft` in internal/decide/owner, and `TestRivals` in internal/verify/sim/cluster
