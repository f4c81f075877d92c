# A setpoint at short notice was accepted for minutes that had no promise

- **Status:** fixed
- **Found by:** a reading of the code
- **How it showed:** One that started in a minute got 201 with its own start, though no plan could act for three.
- **Cause:** Only events that had begun were put off.
- **Fix:** A setpoint is put off too, and the answer gives the span that is cut.
- **Test:** `TestASetpointIsShownOnlyForMinutesThatItsPlansCanReach` in internal/operate/openadr/events_test.go
