# A bridge that started on a full disk hung

- **Status:** fixed
- **Found by:** a test of the fixes to the bridge
- **How it showed:** It stayed up, never connected, and logged the same error 2,500 times a second. A medical home stayed held.
- **Cause:** The database writes a table as it opens, and tries that again without end.
- **Fix:** The first error in the background while it opens gives the store up, and the account goes on without one.
- **Test:** `TestAStoreOnAFullDiskIsGivenUpAtTheStart` in internal/bridge
