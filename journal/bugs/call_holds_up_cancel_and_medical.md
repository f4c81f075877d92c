# Cancels and medical exclusions waited for a call's planning

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** They reached half of their homes after 21 to 32 s, and the exclusions got 503.
- **Cause:** Offers were worked out under the shard's lock.
- **Fix:** All planning is [done aside](../planning-aside.md), by rank.
- **Test:** `TestACancelDoesNotWaitForACallThatIsBeingPlanned` and the others in internal/decide/owner/errand_test.go
