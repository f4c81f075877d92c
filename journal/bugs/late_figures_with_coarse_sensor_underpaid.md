# Late figures with a coarse sensor are underpaid

- **Status:** open in part. Most are now named rightly, but pay is still short
- **Found by:** the review of 046e874a
- **How it showed:** Obedient heaters whose figures are 25 minutes late got 62 to 67% of what they gave, and most were named `ignores_plans`. Two earlier runs gave 74 and 86%.
- **Cause:** Lateness was found only from a room that turns before its heater's figures do, which needs a fine sensor.
- **Fix:** Four minutes into a draw above a cap, the transformer's meter is asked whether it has carried that. If not, the heater gets a stand-in. That needs a meter that reads every minute.
  In the last run on real servers, 21 of 32 were named `late_figures` and one `ignores_plans`, and they were credited 70%.
  Two faults remain. Four heaters had shown no draw yet, so their provisional rows were zero. And the baselines of many are up to 40% below the control's, which was not traced: a street of baseboards in a unit test does not show it.
  Going by the last move of a coarse reading found only 2 to 5 of 8 such heaters, and was not kept.
- **Test:** `TestAMeterTellsLateFiguresFromAHeaterThatGoesOnRunning` in internal/decide/forecast, and knownbugs/measure/late_figures_with_coarse_sensor_underpaid.py, which is expected to fail
