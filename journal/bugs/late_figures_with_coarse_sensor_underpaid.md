# Late figures with a coarse sensor are underpaid

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** Obedient heaters whose figures are 25 minutes late get 64 and 67% of what they gave, and most are named `ignores_plans`. Two runs before the audit gave 74 and 86%, so that may have made it worse.
- **Cause:** Lateness is found from a room that turns before its heater's figures do, which needs a fine sensor.
- **Fix:** None. Going by the last move of a coarse reading found only 2 to 5 of 8 such heaters, and they were paid 73 to 89%. It was not kept.
- **Test:** knownbugs/measure/late_figures_with_coarse_sensor_underpaid.py, which is expected to fail
