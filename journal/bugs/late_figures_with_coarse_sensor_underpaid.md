# Late figures with a coarse sensor are underpaid

- **Status:** open in part. Pay is right on some streets, and still short on others
- **Found by:** the review of 046e874a
- **How it showed:** Obedient heaters whose figures are 25 minutes late got 62 to 67% of what they gave, and most were named `ignores_plans`. Two earlier runs gave 74 and 86%.
- **Cause:** Lateness was found only from a room that turns before its heater's figures do, which needs a fine sensor.
- **Fix:** Four minutes into a draw above a cap, the transformer's meter is asked whether it has carried that. If not, the heater gets a stand-in. That needs a meter that reads every minute.
  Their low baselines came from [calibration](late_figures_scale_down_their_neighbours.md). A heater that seemed to leave its turn unused is now cleared, if its room warmed before its draw showed.
  On real servers, seed 1 is now within the script's limits. Seeds 2, 5 and 7 are credited 104, 67 and 82%.
  Three faults remain. After only 80 minutes of reports, calibration can still be a fifth low. A heater whose draw shows before its sensor moves keeps a void row. And one that is not found to be late is booked in the cut for what it drew before.
  Going by the last move of a coarse reading found only 2 to 5 of 8 such heaters, and was not kept.
- **Test:** `TestAMeterTellsLateFiguresFromAHeaterThatGoesOnRunning` in internal/decide/forecast. `TestAHeaterThatSeemedToHaveStoppedIsClearedByItsLateDraw`, beside it, also shows the void row that remains.
