# An amendment of the ask dropped the minimum

- **Status:** fixed
- **Found by:** a trial of the console at 5446114d
- **How it showed:** The event lost its minimum, with no mention.
- **Cause:** That was the rule, so that a lower ask could not fall under the old minimum.
- **Fix:** The minimum stays, as far as the new ask reaches, and the dry run shows it. Refusing such an ask would have broken programs that lower one.
- **Test:** `TestAnAmendmentKeepsTheMinimumAsFarAsItsAskReaches` in internal/state/control
