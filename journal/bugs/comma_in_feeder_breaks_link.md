# A feeder with a comma in its name broke its link to protection

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** The link asked for two names.
- **Cause:** The field split at every comma.
- **Fix:** A name may be in quotes, as in CSV, and the link writes it so.
- **Test:** `TestTheRatingsPage` in internal/operate/console
