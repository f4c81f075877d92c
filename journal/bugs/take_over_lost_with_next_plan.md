# A take-over was lost with the next plan

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With ticks of 30 s, over 50 of 80 devices stayed on schedules that were no longer charged.
- **Cause:** A plan that was made in the take-over's minute no longer named it, and a device could adopt that before it had acted on the first.
- **Fix:** Every plan names the power cut for as long as the ledger remembers it.
- **Test:** `TestEveryPlanAfterATakeOverNamesThePowerCut` in internal/decide/owner
