# Crashes beside other faults undo overrides behind a hub

- **Status:** fixed
- **Found by:** `TestARoughDay`
- **How it showed:** An override was undone after two quick restarts, or after a failed card recovered. A battery lost its owner's limits. An unmetered car was reported at 1,440 W for 7,200.
- **Cause:** A restart began an order's settling again. The resident's change could be stored without its override. A battery was limited though that was not stored. The guess went by the cap, not by the schedule sent.
- **Fix:** An order that is seen on both sides of a gap has settled. The override is stored first. No battery is limited until its own limits are stored. The guess goes by the schedule.
- **Test:** `TestARoughDay` in internal/hub/steward
