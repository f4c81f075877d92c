# With ecobee, an override that leaves no evidence is missed

- **Status:** open
- **Found by:** the seeded test of both drivers
- **How it showed:** A bridge lost its store while a later end was on its way. The resident dismissed the hold just before that landed, and was held again, with no override recorded. Nor is one recorded if the bridge cannot look until the hold would have ended, or if it crosses the bridge's own removal.
- **Cause:** ecobee tells of no dismissal. The thermostat then shows the same as if the hold had ended, or as if the lost bridge had removed it.
- **Fix:** In part, by [three new kinds of evidence](../the-bridge-knows-what-it-saw.md#more-evidence). An outage that outlasts a hold no longer loses its override, nor do open plans that all keep the room held. Under the seeded test's heavy faults, 76% of dismissals are recorded, where 66% were on 90 seeds just before.
  Of those that are left, about two in five come in a hold's last ten minutes, when a thermostat may end it by itself. Nearly all the rest come while a take-back or an earlier end is unanswered, most of them after a lost store. Taking those for overrides blamed residents who did nothing, and restarted their rooms with no booking.
- **Cost:** Such a home is paid as if it had been held.
- **Test:** `TestAfterALostStoreAWriteOnItsWayStillUndoesAnOverride` in internal/bridge/account
