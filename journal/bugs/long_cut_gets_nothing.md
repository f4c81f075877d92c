# A cut of nine to twelve hours was offered little or nothing
- **Status:** fixed. Where the load is flat, or a cut lasts 15 hours, there is still no room to repay it, and the refusal says so
- **Found by:** an outside check of 433dc31
- **How it showed:** 200 homes on roomy transformers gave 0.47 kW a home for six hours, 0.04 for ten and nothing for twelve.
- **Cause:** A home that overrides was taken to draw flat out until the cut ended, though it has caught up within a few hours.
- **Fix:** That lasts at most four hours. Ten hours now give 0.17 kW a home, and twelve 0.09. Cuts of up to four hours do not change.
- **Test:** `TestAVeryLongCutIsOfferedWhatItDelivers` in internal/decide/planner/offer_test.go
