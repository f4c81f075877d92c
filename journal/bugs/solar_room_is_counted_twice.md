# At midday, held homes behind solar panels get too little room

- **Status:** open
- **Found by:** [the study of late recoveries](../late-recoveries.md#what-is-left)
- **How it shows:** Homes that are still held at midday, on a transformer with panels and batteries, cool though there is room.
- **Cause:** The sun's power is held back in case of snow, and the batteries' charging from it also counts as other load.
- **Fix:** None. Nothing that a battery reports before sunrise tells solar charging from a timer.
- **Test:** None has been written. The figures are from version 0.8 or before, and were not measured again.
