# An order for later hid an overload alarm

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A transformer was over its limit for 135 minutes with no warning.
- **Cause:** An order within nine hours counted as protecting it now.
- **Fix:** `over_without_event` stays if the limit will be passed at a time that no order covers.
- **Test:** `TestAnOrderForLaterHidesNoOverloadBeforeIt` in internal/decide/owner
