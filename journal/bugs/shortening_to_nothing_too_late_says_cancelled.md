# Shortening a restored event to nothing was confirmed when it could no longer act

- **Status:** fixed
- **Found by:** an independent test of events
- **How it showed:** The command and its dry run said that the event was cancelled. Its rows were final, and a later statement paid 28.7 kWh for it.
- **Cause:** The change did not look at the books.
- **Fix:** It is refused once the event's rows are in the books. The control group knows of no final rows before then, so it is still taken just before they are filed, or for an event outside any programme, which no statement pays.
- **Test:** `TestACutWhoseRowsAreFinalCannotBeShortenedToNothing` in internal/state/control
