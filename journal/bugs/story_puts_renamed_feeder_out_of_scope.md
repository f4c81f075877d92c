# After a feeder's rename, a story put a home outside an event that it was in

- **Status:** fixed
- **Found by:** an outside check of 8f46162c
- **How it showed:** It said so of an offline home, which got a plan on its return.
- **Cause:** It compared the call's names with the feeder's present one.
- **Fix:** It goes by the feeders that the event's transformers are on, and names every obstacle, not only the first. A rename after an event has ended is not followed, so the sentence says that the feeder is the present one.
- **Test:** `TestAnAbsenceSaysWhatKeepsTheHomeOut` in internal/operate/story
