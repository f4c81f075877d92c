# A home's record still gave viewers the holdout

- **Status:** fixed
- **Found by:** a test of the fixes to pay
- **How it showed:** Before a cut, the records of 41 of 400 homes lacked the event's call, and those included all 38 that were left out. The count of what was outstanding at one home also showed whether it had a plan.
- **Cause:** A home's record has the actions of the events that it served, and no action was withheld. Nor was that count.
- **Fix:** While a holdout is secret, one home's record and story leave out the event's actions, and the count is refused for a home in its scope.
- **Test:** `TestAViewerCannotTellWhetherOneHomeServesFromItsActionsOrCounts` in internal/operate/api
