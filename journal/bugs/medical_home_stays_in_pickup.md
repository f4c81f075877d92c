# A medical home stayed in a pickup that had outlasted its order

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Two excluded homes in touch were kept from heating for 34 and 42 minutes of 80, with nothing outstanding.
- **Cause:** Only the protector removed schedules, and it stopped when their standby ended.
- **Fix:** One set of functions in state/shard/holds.go says how a plan can hold its device, and counts schedules. The reconciler removes a schedule that its home does not allow, and replicas refuse one.
- **Test:** `TestAnExclusionEndsAPickupThatOutlastsItsOrder` in internal/decide/owner
