# A failover unmarked a release
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** No row of four was marked.
- **Cause:** Releases were looked for only during the cut.
- **Fix:** They are in the device's diary.
- **Test:** `TestARowGoesByTheRecordHoweverLateThatComes` in internal/decide/settle/facts_test.go; `TestRowsAreWhatHomesDidWhateverBefallsThem` in internal/decide/owner
