# An override spilled into the next event
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Four rows of an event with no override were negative.
- **Cause:** The device's mode marked the row.
- **Fix:** An override from before the cut gives nothing and costs nothing.
- **Test:** `TestARowGoesByTheRecordHoweverLateThatComes` in internal/decide/settle/facts_test.go
