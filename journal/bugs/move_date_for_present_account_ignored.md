# The date of a move was ignored once its account had been imported

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The import called the homes unchanged, and those who had left were paid.
- **Cause:** A date counted only with a new number.
- **Fix:** At format 6 a date with the present number moves that account's start, earlier or later, and the record says so.
- **Test:** `TestEachDayPaysTheAccountThatImportsGaveIt` in internal/state/control
