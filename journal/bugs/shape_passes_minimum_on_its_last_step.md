# A shape passes its minimum on its last step alone

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A call with a minimum of 30 kW was admitted at 80, and its promises had a mean of 11.4.
- **Cause:** One feeder had nothing for the first step. Its first promised minute was taken for the first that plans could reach, for all feeders.
- **Fix:** A shaped offer begins when plans can reach homes, whatever a section has for those minutes.
- **Test:** `TestASectionWithNothingForAShapesFirstStepDoesNotPutOffItsStart` in internal/decide/owner
