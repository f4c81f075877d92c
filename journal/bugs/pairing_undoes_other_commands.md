# Pairing undoes another command

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A `ready-by` that was confirmed during a `pair` was lost.
- **Cause:** Each command saved the settings that it had loaded.
- **Fix:** Commands hold a lock from loading to saving.
- **Test:** `TestNoEditUndoesAnother` in internal/hub
