# Confirming a rating undid a colleague's lower one

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A yes to "100 kW, from 110" doubled a rating that had since become 50.
- **Cause:** Ratings had no version.
- **Fix:** A dry run gives one, and the command line and the console expect it.
- **Test:** `TestAYesIsForWhatWasShown` in internal/operate/cli
