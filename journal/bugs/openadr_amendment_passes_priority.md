# An amendment and an event of another priority added up

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Sent together, both were admitted for the same homes and hour.
- **Cause:** The check left out amendments that were being decided.
- **Fix:** They count, with the priority that they would give.
- **Test:** `TestAnAmendmentUnderWayHoldsOffAnotherPriority` in internal/operate/openadr
