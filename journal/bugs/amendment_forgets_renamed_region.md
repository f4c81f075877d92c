# An amendment forgot a renamed region

- **Status:** fixed
- **Found by:** the review of cbbc8270
- **How it showed:** After a switch and a region's renaming, 20 kW became 5.
- **Cause:** cf6f584b dropped names that had gone, and put nothing in their place.
- **Fix:** The event's own feeders are named instead.
- **Test:** `TestAnAmendmentHasNeitherMoreNorFewerTransformersAfterSwitching`
