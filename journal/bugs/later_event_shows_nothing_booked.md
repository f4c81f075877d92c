# A later event showed 0 kW booked, with all its homes armed
- **Status:** fixed
- **Found by:** a lead, reproduced in the owner's test rig
- **How it showed:** All 18.6 kW were shown as still moving.
- **Cause:** A plan counted as booked only once its restart slot was past the event's end. A plan for two cuts keeps the first one's slot.
- **Fix:** A slot before the event's start is an earlier cut's, and does not count against it.
- **Test:** `TestALaterEventIsBookedWhileRestartSlotsBelongToAnEarlierOne` in internal/decide/owner
