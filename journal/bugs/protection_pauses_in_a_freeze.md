# Protection plans no new turns in a freeze

- **Status:** open: what a freeze means
- **Found by:** the review of 046e874a
- **How it shows:** Plans cover each peak that begins within nine hours of them. In a longer freeze, later peaks have no turns.
- **Cause:** A freeze promises that no new hold begins, and the replicas refuse one. Operators freeze because they distrust the data that new turns would rest on.
- **Fix:** None keeps that promise. A plan lasts a day at most, and homes are freed between peaks, so turns for a later peak must hold a freed home. Renewing only the plans that have not ended would cover some streets, but it takes away the operator's one way to stop turns that rest on bad data. That was not built. The turns and pickup schedules that devices hold stay in force.
  A test street with no history kept its 54 kW for eight hours, in which a home fell to 19.7 °C, and later reached 73 kW.
- **Test:** `TestProtectionLastsThroughALongFreeze`, which is expected to fail, and `TestAFreezeStopsNewProtectionAndItGoesOnAfterwards` in internal/decide/owner
