# Ending an order that had just been replaced ended nothing

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** `protect end` said "ended", and the limit stayed in force.
- **Cause:** A replaced order looked like any ended one.
- **Fix:** From format 6 an order names its successor, and ending it ends that.
- **Test:** `TestAnUpdatedLimitKeepsItsStartAndItsTargets` in internal/operate/openadr
