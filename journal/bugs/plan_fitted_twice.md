# A plan was fitted twice in one wave, and the ledger refused its booking

- **Status:** fixed
- **Found by:** `TestADeratingCallsOffACutThatCannotBeRepaid`, when other changes shifted its timing
- **How it showed:** After a derating, a proposal would have let devices draw 44.6 kW where there was room for 43.1. The ledger refused it, so the transformer waited for the next round.
- **Cause:** Plans were fitted in two passes, and which pass a plan belonged to was asked again after fitting had changed it. Fitted again, it was trimmed while the draft still held it, so the draft took back the wrong charge.
- **Fix:** Each plan is put in one pass, once.
- **Test:** That test, in internal/decide/planner. It shows the fault only with some timings.
