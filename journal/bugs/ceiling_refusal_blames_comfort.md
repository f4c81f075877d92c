# A call that its ceiling refused was told that homes would grow too cold
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With no ceiling it was admitted whole.
- **Cause:** The feeder was named only if some home had been enlisted.
- **Fix:** It is named whenever its room keeps the allowances down.
- **Test:** `TestARefusalNamesTheCeilingThatCausedIt` in internal/decide/planner/offer_test.go
