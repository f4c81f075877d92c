# A salvage into the store copied the store into itself

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It wrote 240 times the store's size to the last good disk, and made no backup.
- **Cause:** The scratch directory is beside the backup, and the copy walked into it.
- **Fix:** A destination inside the store is refused before anything is written, through links too.
- **Test:** `TestSalvageWritesNothingToTheStore` in internal/server
