# The ledger did not charge a pickup

- **Status:** fixed
- **Found by:** `models/pickup.pml` with `-DALWAYS`
- **How it showed:** After a two-hour power cut, four of a street's 20 homes stopped hearing from the servers before plans took over. They kept to their pickups beside their neighbours' new plans.
  In 15 minutes one of them drew 3 kW where every plan in its account allowed nothing. This is in the owner's test rig.
- **Cause:** A device's charge was worked out from its plans' caps, which go by the clock. A pickup's turns count from the return of power, and were in no charge. Nor was the heat that the outage had withheld.
- **Fix:** [The ledger charges both](../charging-pickups.md), and a take-over that has no room repeats the pickup's turns.
- **Also seen:** With every home in touch, the same street drew 68 kW of its 54 soon after the take-over. It then reached [57 kW](take_over_passes_limit.md).
- **Test:** `TestAHomeThatMissesItsTakeOverDrawsOnlyWhatIsBooked` and `TestPlansThatTakeOverKeepTheLimit` in internal/decide/owner; `TestProtection` in internal/verify/sim/cluster
