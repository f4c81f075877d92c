# A copy of a refused rating replaced a confirmed one

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A substation rated at 400 kW went to 60. A repeat of a confirmed rating was refused.
- **Cause:** The server refused a rating before its request id was looked up or remembered.
- **Fix:** Refusals go through the log, as those of other changes do.
- **Test:** `TestARatingIsAnsweredOnceAndGuardsOnlyWhatItNames` in internal/operate/cli
