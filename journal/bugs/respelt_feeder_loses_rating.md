# A respelt feeder lost its rating

- **Status:** fixed
- **Found by:** the independent test of backups and imports
- **How it showed:** An import that spelt `f0` as `F0` dropped its rating and its substation in silence.
- **Cause:** Ratings are kept by name.
- **Fix:** A new spelling takes the rating with it. Any other import that empties a rated feeder needs confirming.
- **Test:** `TestARespeltFeederKeepsItsRatingAndItsOrdersAndARenamedOneAsksFirst` in internal/state/control
