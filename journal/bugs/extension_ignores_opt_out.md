# An extension into an opt-out cut the home all the same

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Nothing was outstanding.
- **Cause:** A revision that grew named no devices, so the reconciler never looked.
- **Fix:** It names the planned devices whose homes have opt-outs.
- **Test:** `TestExtensionIntoAnOptOutBringsTheHomeOut` in internal/decide/owner
