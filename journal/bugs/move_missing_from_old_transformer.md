# An operator's move of a home was missing from the old transformer's record

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** `rebound record --transformer` had the move only for the new one.
- **Cause:** The row named one transformer.
- **Fix:** It names both. Rows from earlier releases stay as they are.
- **Test:** `TestAMoveIsInTheRecordsOfBothTransformers` in internal/state/control
