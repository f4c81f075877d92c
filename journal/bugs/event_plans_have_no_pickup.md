# A device with an event's plan has no pickup schedule

- **Status:** open
- **Found by:** the review of 046e874a
- **How it shows:** Once a cut is booked for the night, none of a protected street's 20 homes has a schedule. After an outage with no links, their plans' fallbacks kept it at 42 kW of 62. A device that has its clock back follows turns that were planned for a warm home, until new ones come.
- **Cause:** A schedule that began before a cut would run on through it, and only protection's plans can take over from one.
- **Fix:** None yet.
- **Test:** `TestAnEventForTheNightStillTakesAwayPickupSchedules` in internal/decide/owner is expected to fail
