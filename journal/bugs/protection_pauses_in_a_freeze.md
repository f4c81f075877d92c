# Protection plans no new turns in a freeze

- **Status:** open: what a freeze means
- **Found by:** the review of 046e874a
- **How it shows:** Plans cover each peak that begins within nine hours of them. In a longer freeze, later peaks have no turns.
- **Cause:** A freeze promises that no new hold begins, and the replicas refuse one. Operators freeze because they distrust the data that new turns would rest on.
- **Fix:** None that keeps that promise. The turns and pickup schedules that devices hold stay in force.
- **Test:** `TestAFreezeStopsNewProtectionAndItGoesOnAfterwards` in internal/decide/owner
