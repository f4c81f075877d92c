# A car that arrives in a cut is taken for full

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An empty car that was due in two hours got nothing for three.
- **Cause:** A car that had drawn nothing counted as full, which skipped its deadline.
- **Fix:** Only one that declines a true offer does, and it is still offered power for its deadline.
- **Test:** `TestACarIsChargedInTime` in internal/hub/steward
