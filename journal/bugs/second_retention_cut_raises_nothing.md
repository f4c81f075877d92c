# A second cut in the retention hid behind the first one's acknowledged alarm

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A cut from 2,555 days to 2 was neither raised nor posted.
- **Cause:** Every shortening had the same alarm id.
- **Fix:** The id has the number of days.
- **Test:** `TestEachShorteningIsAnAlarmOfItsOwn` in internal/state/control
