# A mistake in the console is a dead end, or is acted on

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A typing mistake replaced four screens with one line. Dialogs gave the API's names for fields, and took zero hours for no end. Buttons acted on the programme or region that had been chosen before.
- **Cause:** An error replaced the whole screen, no dialog checked its fields' ranges, and a choice waited for *Show*.
- **Fix:** An error takes the place of the answer alone. Every dialog names a field that is out of range by its label. A choice that buttons depend on is shown at once.
- **Test:** `TestAMistakeIsNamedAndCanBePutRight` in internal/operate/console
