# An event for the night took the evening's turns away every ten minutes

- **Status:** fixed
- **Found by:** `TestProtectedNights`, on seed 201647
- **How it showed:** A protected street reached 51 kW on 48, with no alarm, ten hours before a cut. Its devices got new plans every few minutes.
- **Cause:** An event's plan that held its home so early was taken for the recovery from a cancelled cut. The event's planner freed the home, and protection's next look held it again.
- **Fix:** On a protected transformer, a plan whose events all stand and have yet to begin is in no recovery. It keeps its turns until its own first cut, whatever other cuts come sooner.
- **Test:** `TestAnEventsReplansLeaveTheTurnsBeforeItAlone` in internal/decide/owner
