# A new owner ended the holdout for any raise

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A raise of 2.5% ended a holdout of 120 homes, with room for twice the promise.
- **Cause:** An owner that had no figure for the room took it that there was none.
- **Fix:** It works the figure out before it books the raise.
- **Cost:** None.
- **Test:** `TestANewOwnerEndsAHoldoutOnlyForARaiseThatNeedsIt` in internal/decide/owner
