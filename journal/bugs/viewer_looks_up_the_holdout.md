# A viewer could find the holdout home by home

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A home's page, story and record, and its transformer's ledger, showed whether it had plans.
- **Cause:** Only lists were withheld.
- **Fix:** While a holdout is secret, viewers and billing get no plans, readings or record of single homes in its scope.
- **Cost:** Those roles cannot see such a home's state from the call until the cut ends. A transformer's load is still shown.
- **Test:** `TestAViewerCannotLookUpWhetherOneHomeIsHeld` in internal/operate/api
