# A device that took no plans was promised again once they had ended
- **Status:** fixed
- **Found by:** the limits of [an earlier fix](devices_that_take_no_plan_are_promised.md)
- **How it showed:** With half of 20 devices deaf, the next day's offer was 22.9 kW, against 21.0 before.
- **Cause:** It was unavailable only while it had a plan to answer, and the ledger forgets a plan two hours after its end.
- **Fix:** If it still reports when its last plan ends unanswered, it is issued one with no caps, every 12 hours. That keeps it unavailable and named through a failover, and its answer ends both. A lasting mark would not do: a fleet that had all been deaf would never be offered another plan to answer.
- **Test:** `TestADeviceThatTakesNoPlanIsNotPromisedAgainUntilItAnswersOne` in internal/decide/owner
