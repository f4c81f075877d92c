# A released home was not told that it is free

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It got no `event.free` until the cut ended, and was told of an extension.
- **Cause:** `Touches` looked at neither releases nor overrides during a cut.
- **Fix:** A device that is released or overridden for the rest of the cut no longer keeps its home in the event.
- **Test:** `TestAReleasedHomeIsNoLongerTouchedByItsCut` in internal/decide/owner
