# A second shed was credited with half of the first's cut

- **Status:** fixed
- **Found by:** a trial of the console of 982751f3
- **How it showed:** The first shed's delivery halved.
- **Cause:** Each shed took what events left, and they did not count each other.
- **Fix:** A shed has no claim while an earlier one of its transformer lasts. A second shed also has only the minutes after the first, and one that is admitted at nothing says why.
- **Test:** `TestASecondShedOfATransformerTakesNothingFromTheFirst` in internal/state/control; `TestASecondShedTakesNothingFromTheFirst` in internal/decide/settle
