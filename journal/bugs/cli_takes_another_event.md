# The command line could act on another event than the one named

- **Status:** fixed
- **Found by:** a reading of the code
- **How it showed:** `event cancel 3` cancelled event 3, not the event named 3. A repeated `event confirm monday` meant the event that the first had made. And `event watch` did not say when shards were missing from its figures.
- **Cause:** Digits were always a number, and a repeat was recognised only by an event's changes.
- **Fix:** A name is tried too, and where both fit the command asks for `id:3`. A repeat knows the event that it confirmed. `watch` adds the line that the other commands have.
- **Test:** `TestANameOfDigitsIsNeverTakenForAnotherEventsNumber` and `TestARepeatedConfirmationMeansTheEventThatItConfirmed` in internal/operate/cli
