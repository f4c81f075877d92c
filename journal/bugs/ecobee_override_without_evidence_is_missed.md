# With ecobee, an override that leaves no evidence is missed

- **Status:** open
- **Found by:** the seeded test of both drivers
- **How it showed:** A bridge lost its store while a later end was on its way. The resident dismissed the hold just before that landed, and was held again, with no override recorded. Nor is one recorded if the bridge cannot look until the hold would have ended, or if it crosses the bridge's own removal.
- **Cause:** ecobee tells of no dismissal. The thermostat then shows the same as if the hold had ended, or as if the lost bridge had removed it.
- **Fix:** None yet. Taking each such case for an override blamed residents who did nothing, and restarted their rooms with no booking. ecobee's `runtimeReport` has each interval's setpoint and event, and might tell afterwards; that was not tried.
- **Cost:** Such a home is paid as if it had been held.
- **Test:** `TestAfterALostStoreAWriteOnItsWayStillUndoesAnOverride` in internal/bridge/account
