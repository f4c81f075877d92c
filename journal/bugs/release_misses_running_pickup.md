# A release missed a pickup that was under way

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A forced release was answered "under no plan", and the home was held for 42 minutes of 80.
- **Cause:** A schedule counted only while it stood by.
- **Fix:** One set of functions in state/shard/holds.go says how a plan can hold its device, and counts schedules. A release asks them.
- **Test:** `TestAnExclusionEndsAPickupThatOutlastsItsOrder` in internal/decide/owner
