# A new notice had the id of an old one

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An event's end was moved back to an earlier one, and a receiver that drops repeats left every home with the wrong end.
- **Cause:** The round in an id rose only when the type of notice changed.
- **Fix:** At format 6 it rises when the end changes, or when a home that was freed is booked again.
- **Test:** `TestResidentsEndUpKnowingHowAnEventStands` in internal/state/control
