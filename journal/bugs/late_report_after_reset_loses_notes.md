# A late report from before a reset lost a later note
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The old note was recorded twice, and the next new one never.
- **Cause:** Stragglers were known only by their plan.
- **Fix:** The last 16 notes are known by their contents, and a straggler also by its number and time. One that is new is recorded without moving the present life's mark. It costs about 130 bytes a device.
- **Test:** `TestAStragglerUnderNoPlanNeitherRepeatsNorHidesANote` in internal/state/shard/notes_test.go
