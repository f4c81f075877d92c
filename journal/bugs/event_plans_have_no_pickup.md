# A device with an event's plan had no pickup schedule

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Once a cut was booked for the night, none of a protected street's 20 homes had a schedule, until its recovery was over.
- **Cause:** A schedule that began before a cut would run on through it, and only protection's plans could take over from one.
- **Fix:** An event's plan keeps the schedule, and takes over from it with its cut intact. It stands by until two hours before the cut, and again from the cut's end, for one more plan a device. In between, an outage starts none, on purpose: a flicker would end the cut, and the plan's own caps and fallback apply.
- **Test:** internal/decide/owner/eventpickups_test.go
