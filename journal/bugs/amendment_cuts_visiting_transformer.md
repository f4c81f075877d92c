# An amendment cut a transformer that had only visited its feeder

- **Status:** fixed
- **Found by:** the review of cbbc8270
- **How it showed:** One that was switched onto the feeder and back was added to the scope.
- **Cause:** cf6f584b noted every transformer that left.
- **Fix:** Those that came after the call are noted apart.
- **Test:** `TestAnAmendmentHasNeitherMoreNorFewerTransformersAfterSwitching`
