# A shed held homes behind other transformers for two more hours
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** During a recovery, their plans ended in 337 minutes and not 215.
- **Cause:** The shed was a cut in the section's one timeline.
- **Fix:** A shed transformer is planned in rounds of its own (planner/shed.go), and is measured by itself. It costs one more round for each shed transformer.
- **Test:** `TestAShedPutsOffNoOtherTransformersRecovery` in internal/decide/planner/offer_test.go
