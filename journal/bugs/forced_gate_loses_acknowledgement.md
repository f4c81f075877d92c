# After a forced gate, a moved home's acknowledgement was missing from the record

- **Status:** fixed
- **Found by:** a lead from an outside check, reproduced in a test
- **How it showed:** A device held a plan whose acknowledgement had not been committed, and had been issued a later one, as after a move. It sent the first back, and the record said nothing. With no later plan, the record had the plan twice. 700 seeds with 2,574 forcings did not show it.
- **Cause:** After a forcing, any plan that was not acknowledged counts as possibly lost, and one that came back was always entered as a lost plan.
- **Fix:** If it is the very plan that the ledger has, it is an ordinary acknowledgement. A device that never sends its plan back is still fenced off from it, with no such entry, since the version may have been given to another plan.
- **Test:** `TestAPlanThatComesBackAfterAForcingIsAcknowledgedOnce` in internal/state/shard
