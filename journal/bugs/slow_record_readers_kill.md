# Exports that nobody read killed a server

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A viewer opened exports and read none. At 669 the server passed 1 GiB.
- **Cause:** Each held a decoded block while its write waited, and took nothing from the budget.
- **Fix:** A long export takes 4 MiB of the budget, so one caller can have 24 under way. When the budget is full, slow callers who have most are broken off.
- **Test:** `TestExportsThatAreNotReadAreCounted` in internal/operate/api/inhand_test.go, and `TestSlowCallersGiveWayInAFullBudget` in internal/operate/callers
