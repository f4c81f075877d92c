# A promise leaves out the recovery of homes that it may not cut

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An event was admitted with 40 kW and gave 11 to 14, while three of its four feeders caught up from an earlier cut.
- **Cause:** A partition that could offer nothing added zero to the promise, though it drew more than its baseline.
- **Fix:** Such a partition commits to its *drag*, whatever kept its offer at nothing. That is taken off offers, extensions and what is expected, so other partitions are asked to make up for it.
- **Test:** `TestAPromiseAllowsForHomesInItsScopeThatCatchUpAndMayNotBeCut` in internal/verify/sim/virtual
