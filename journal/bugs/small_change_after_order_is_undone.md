# A small change just after an order is undone

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A resident's 19.5 °C was no override, and was later replaced.
- **Cause:** Any value within 0.6 °C passed for rounding.
- **Fix:** Only one that rounding to a real scale could give does.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward
