# An OpenADR cancel was confirmed and dropped while the clocks were ahead

- **Status:** fixed
- **Found by:** a test of 48357e75 on real servers
- **How it showed:** All servers restarted six hours ahead. A `DELETE` and an empty `PUT` got 200, and once the clocks were mended all 40 homes were held.
- **Cause:** The server sent no cancel for a cut that was over by its own doubted clock.
- **Fix:** It always sends the cancel, and the control group decides, as for the operator API. Deleting an event that is over now leaves a row in the record, which says that there was nothing to cancel.
- **Test:** `TestACancelStandsWhileTheClocksAreAhead` in internal/operate/openadr
