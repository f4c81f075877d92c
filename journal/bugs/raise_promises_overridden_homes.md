# A raise was promised on homes that had overridden

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** After half of the residents overrode, a raise was promised 90 kW and gave 22.
- **Cause:** The kept figure counted silent homes, and not overridden ones.
- **Fix:** Each raise is planned when it is asked for. See [changes take turns](../changes-take-turns.md). Overrides also end a standing offer, and a preview's plans.
- **Cost:** A raise takes a search on each partition, as a call does.
- **Test:** `TestARaiseIsPlannedOnWhatHomesHaveLeft` in internal/decide/owner, and `TestRivals` in internal/verify/sim/cluster
