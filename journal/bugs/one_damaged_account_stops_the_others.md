# One damaged account stopped the whole bridge

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The bridge exited for one account's store, and a medical home in another stayed held.
- **Cause:** Any error in opening or saving an account ended the process.
- **Fix:** An account whose settings cannot be read is left out. One whose store fails goes on as with an empty store, takes holds away, is not promised, and raises `bridge_cannot_save`.
- **Cost:** While its store has failed, an account writes the plans that it is still sent without storing them first.
- **Test:** `TestADamagedStoreOrMemoryStopsNothing` in internal/bridge
