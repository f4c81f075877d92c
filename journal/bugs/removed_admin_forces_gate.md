# A removed admin could force the gate through a server that missed the removal
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** The server was down at the removal, and came back gated beside one that knew. It took the old token.
- **Cause:** `force-gate` has no leader to ask, and went by its own copy of the operators.
- **Fix:** It goes by the latest control state among a majority of the servers.
- **Test:** `TestARemovedAdminCannotForceTheGateThroughAServerThatMissedIt` in internal/server
