# A cut that was shortened to before its target got nothing when it was extended

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The added minutes were promised 0 kW.
- **Cause:** A partition asked for its highest part of the target that was left, and none was.
- **Fix:** It then goes by the part that the target gave it.
- **Cost:** None.
- **Test:** `TestACutThatIsShortenedToBeforeItsTargetCanBeExtended` in internal/decide/owner
