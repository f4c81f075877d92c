# A heater that was off at the unit, or had changed to gas, was paid for a cut
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** Six such heaters of twenty, stopped up to three hours before the call, were credited 0.65 to 1.9 kWh each. A heavy house that lived on its walls after a setback was taken to have stopped.
- **Cause:** They were found only hours later, when the credit no longer changed: a house had to be 2.1 °C cold, or skip three deadbands' heat.
- **Fix:** A house that warms at a heater's pace with no draw shows it in one cycle, and a cold one is judged against where its own thermostat starts. A heater that is found in the recovery, and has not run since before the cut, earns nothing. The new rules named no device in `real-homes`, `real-homes-cold`, `burlington`, `all-inverters` or `preheated-rooms`, one seed each. The event's report still counts such a home until it is found.
- **Test:** `TestAHeaterThatHadStoppedBeforeTheCutIsNotPaid` in internal/decide/owner, and internal/decide/forecast/stopped_test.go
