# Account numbers that had lost their zeros were taken as new accounts

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A statement paid 48215 in place of 0048215.
- **Cause:** Only the ids of transformers, homes and devices were compared with their likenesses.
- **Fix:** An import needs confirming if a home's new number looks like a damaged copy of its present one.
- **Test:** `TestAnAccountNumberThatHasLostItsZerosNeedsConfirming` in internal/state/control
