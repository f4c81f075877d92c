# A new substation in the console undid a colleague's lower rating

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** The page showed 60 kW, and a colleague set 40. Typing only a substation put 60 back.
- **Cause:** The dialog sent both fields as the page had them, with a fresh version.
- **Fix:** It sends only what was changed.
- **Test:** `TestTheRatingsPage` in internal/operate/console
