# The ledger does not charge a pickup

- **Status:** open
- **Found by:** `models/pickup.pml` with `-DALWAYS`
- **How it showed:** After a two-hour power cut, four of a street's 20 homes stopped hearing from the servers before plans took over. They kept to their pickups beside their neighbours' new plans.
  In 15 minutes one of them drew 3 kW where every plan in its account allowed nothing. This is in the owner's test rig.
- **Cause:** A device's charge is worked out from its plans' caps, which go by the clock. A pickup's turns count from the return of power, and are in no charge.
- **Fix:** None yet. A pickup should be charged from the reported return until the take-over is acknowledged. [Simply charging both](../protection.md#pickup) leaves no room on a full street.
- **Also seen, and not traced:** With every home in touch, the same street drew 68 kW of its 54 in the third quarter hour after the take-over, with rooms at 19.1 °C. It was over the limit in most quarter hours until four hours after the return.
  That may be the planner giving up the limit for cold homes. With four homes missing, the worst was 63 kW.
- **Test:** `TestAHomeThatMissesItsTakeOverDrawsOnlyWhatIsBooked` in internal/decide/owner, which is expected to fail
