# A corrected statement kept its refusal

- **Status:** fixed
- **Found by:** a test of requests
- **How it showed:** With the right `shown_amount` under the same request id, it got the old 409.
- **Cause:** The amount is no part of what a repeat must match, so the refusal was remembered without it.
- **Fix:** It is remembered in a step of its own, with the amount.
- **Test:** `TestARefusedStatementMayBeCorrectedUnderItsID` in internal/server
