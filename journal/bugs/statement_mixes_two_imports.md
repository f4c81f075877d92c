# A statement could have half of an import

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Two homes that always shared an account had two, in a draft that was made during an import.
- **Cause:** Accounts were read in slices, and an import could come between them.
- **Fix:** They are read again in one piece if one has.
- **Test:** `TestAStatementHasAllOfAnImportOrNone` in internal/server
