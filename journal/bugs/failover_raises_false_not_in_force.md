# A failover under an order that stands raised `not_in_force`

- **Status:** fixed
- **Found by:** the review of c9743357
- **How it showed:** The warning came though nothing had been changed.
- **Cause:** c9743357 let ending turns raise it, and a new owner also ends turns that are no longer needed.
- **Fix:** Turns raise none while an order protects their transformer. So ending one of two orders raises none either, though its homes show as outstanding.
- **Test:** `TestANewOwnerRaisesNoNotInForceUnderAnOrderThatStands`
