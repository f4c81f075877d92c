# A yes with no groups gave a session no time back

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** A provider gave groups only at sign-in. After one refusal and two yeses, a session of 12 hours had three minutes left.
- **Cause:** Only a yes with groups undid a refusal.
- **Fix:** A yes with none does so too. Without `--session-hours`, it gives back what is left of the session's hour.
- **Test:** `TestAYesWithNoGroupsUndoesARefusal` in internal/server
