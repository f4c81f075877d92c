# Unenrolling a home that an import had removed was not recorded
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The act kept the home out, and was nowhere.
- **Cause:** It was taken for no change.
- **Fix:** It is recorded as a change of who unenrolled it.
- **Test:** `TestUnenrollingARemovedHomeIsRecorded` in internal/state/control/actions_test.go
