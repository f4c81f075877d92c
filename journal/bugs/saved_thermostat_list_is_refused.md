# A spreadsheet's list of thermostats was refused

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A list with semicolons was told to name the columns that it named.
- **Cause:** Only commas and small letters were read.
- **Fix:** Semicolons, tabs and capitals are too. An id that was saved as a number is refused.
- **Cost:** None.
- **Test:** `TestAnAccountIsSavedOnlyWhenItIsInOrder` in internal/bridge
