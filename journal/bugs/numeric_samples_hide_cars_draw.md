# Samples that are numbers hide a car's draw

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** 1,440 W were reported for 7,200.
- **Cause:** Only strings were read.
- **Fix:** Both are.
- **Test:** `TestOnlyPresentSamplesCountHoweverTheyAreWritten` in internal/hub/ocpp
