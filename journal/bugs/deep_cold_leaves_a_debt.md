# In deep cold, or under a forecast that is too warm, homes end a recovery cold

- **Status:** open
- **Found by:** [the study of late recoveries](../late-recoveries.md#what-is-left)
- **How it shows:** At -25 °C, after two cuts of four hours, 5 to 9% of homes stay a degree colder than their twins, where sizing expected 3 to 4%. A forecast that was 2 °C too warm took one night's mean debt from 0.19 °C to 0.30.
- **Cause:** A heater that runs flat out has nothing to repay with. Under a warm forecast the cut is sized for room that the feeder does not have, and its ceiling outranks the six hours.
- **Fix:** None.
- **Test:** None has been written. The figures are from version 0.8 or before, and were not measured again.
