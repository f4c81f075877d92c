# After a restore, overrides were filed under the wrong event
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A cancelled event listed five overrides of a lost one.
- **Cause:** Any version above the last known one was given that one's events.
- **Fix:** Each run of plans keeps its last version. Runs stored by earlier releases have none, and read as before.
- **Test:** `TestAPlanThatWasNeverIssuedHereServesNoEvent` in internal/state/shard/notes_test.go
