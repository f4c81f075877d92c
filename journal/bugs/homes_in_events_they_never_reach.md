# Homes were in events whose cuts they never reached

- **Status:** fixed
- **Found by:** a trial of the console of 982751f3
- **How it showed:** Of 375 rows for a morning, 190 had plans that ended the night before. A home that moved after a cut gained a row of zeros.
- **Cause:** A plan names every event on its feeder, and a row followed its home for 12 hours.
- **Fix:** A device joins an event only by a plan that lasts until its start, and a row stays where its home was in the cut.
- **Test:** `TestOnlyHomesWhosePlansReachACutAreInIt` in internal/decide/owner, and `TestAMoveAfterTheCutChangesNoRow` in internal/decide/settle
