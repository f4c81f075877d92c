# After an upgrade, a repeat of batteries' history counted them twice

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** The forecast fell from 354 to 252 kW in the hours in which they charge.
- **Cause:** An earlier release's sums were shared among heaters only, and the batteries were then added on top.
- **Fix:** A battery's first file for those hours is taken for a repeat.
- **Test:** `TestARepeatOfBatteriesThatAnEarlierReleaseImportedChangesNothing` in internal/decide/forecast
