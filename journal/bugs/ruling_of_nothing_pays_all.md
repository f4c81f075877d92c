# A ruling of 0 kWh offered to pay all

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** In the console, `made` with 0 kWh offered the full 16.
- **Cause:** Zero was read as a blank.
- **Fix:** The console and the command refuse it, and name `cancelled`.
- **Cost:** None.
- **Test:** `TestHeldRowsAreRuledOnForTheFigureThatWasShown` in internal/operate/console
