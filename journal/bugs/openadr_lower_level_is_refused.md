# OpenADR refused a lower level

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** An event at level 3 had been scaled down to under level 2. Lowering it to 2 got 409.
- **Cause:** That is more than it had, so it counted as a raise with nothing to add.
- **Fix:** A level is scaled down to what there is, and refused only if that is nothing.
- **Cost:** None.
- **Test:** `TestALevelIsTakenThoughTheHomesHaveNoMoreToGive` in internal/operate/openadr
