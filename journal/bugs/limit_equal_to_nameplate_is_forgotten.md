# A limit that equalled the nameplate was forgotten
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A later `kva` of 100 doubled a `limit_kw` of 50.
- **Cause:** A limit counted as given only if it differed from the nameplate.
- **Fix:** The directory stores that it was given. A row from an earlier release learns this when its limit is next imported.
- **Test:** `TestWhatARowLeavesBlankStays` in internal/state/control/misread_test.go
