# A cancel left protected homes free until the next routine look

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Five minutes after a cancel, no home had turns.
- **Cause:** The event's plans had carried the turns, and nothing told the protector that they had gone.
- **Fix:** A transformer is looked at once its withdrawals are done.
- **Test:** `TestProtectionTakesItsHomesBackSoonAfterACancel` in internal/decide/owner
