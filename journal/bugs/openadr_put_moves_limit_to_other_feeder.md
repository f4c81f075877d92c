# An update moved an OpenADR limit to its program's new target

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The feeder that had the limit lost it, and another got it.
- **Cause:** Each update inherited the targets afresh.
- **Fix:** It keeps the scope of the order that it replaces.
- **Test:** `TestAnUpdatedLimitKeepsItsStartAndItsTargets` in internal/operate/openadr
