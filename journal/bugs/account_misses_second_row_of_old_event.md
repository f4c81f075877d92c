# An account's page missed the second row of a home that had moved

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It showed a correction that nobody had made.
- **Cause:** It looked for one row of each home, and early releases left two.
- **Fix:** It takes every row, as a statement does.
- **Test:** `TestAnAccountHasEveryRowOfAllItsHomes` in internal/model/season
