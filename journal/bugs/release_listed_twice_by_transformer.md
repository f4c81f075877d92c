# A release was listed twice in its transformer's record
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Both the control group's row and the shard's were given.
- **Cause:** The first was left out only of the home's record.
- **Fix:** It is left out of the transformer's too.
- **Test:** `TestATransformersRecordLeavesAReleaseToItsShard` in internal/state/control/actions_test.go
