# An account of over 20 homes was shown no correction

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A landlord who was paid 5.16 and owed 3.78 was shown no difference.
- **Cause:** The bound on the homes that are listed also bounded those that are added up.
- **Fix:** All are added up, reading each page once.
- **Test:** `TestAnAccountHasEveryRowOfAllItsHomes` in internal/model/season
