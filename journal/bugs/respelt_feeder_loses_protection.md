# A respelt feeder lost its protection

- **Status:** fixed
- **Found by:** the independent test of backups and imports
- **How it showed:** After an import that spelt `f0` as `F0`, its order was listed as in force and held nobody.
- **Cause:** An order keeps the names of its feeders and regions.
- **Fix:** Open orders gain the new spelling.
- **Test:** `TestARespeltFeederKeepsItsRatingAndItsOrdersAndARenamedOneAsksFirst` in internal/state/control
