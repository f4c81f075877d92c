# A history with a row only on a change was misread

- **Status:** fixed
- **Found by:** an outside check of 5446114d
- **How it showed:** A peak of 45 kW was forecast at 57, or at 40, with no note.
- **Cause:** A row was read as the mean of the time before it, and its gap as lost.
- **Fix:** Each row holds until the next, and the answer says so. See [one screen for every meter](../one-screen-for-every-meter.md).
- **Test:** `TestARowThatIsWrittenOnlyOnAChangeHoldsUntilTheNext` in internal/operate/fleetcsv
