# Late figures with a coarse sensor were underpaid

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Obedient heaters whose figures are 25 minutes late got 62 to 67% of what they gave, and most were named `ignores_plans`. Two earlier runs gave 74 and 86%.
- **Cause:** Lateness was found from a room that turns before its heater's figures do, which needs a fine sensor. Asking the transformer's meter left three faults: a calibration that was a fifth low, void rows for heaters that seemed to leave a turn unused, and energy from before the cut that was booked in it.
- **Fix:** Such a heater is [not paid by its figures](../paying-by-evidence.md). On real servers, seeds 1, 2 and 5 are credited 111, 89 and 89% of what they gave, and most of that is the luck of 32 thermostats. Seed 5 had been at 67%.
- **Test:** `TestADeviceIsNotPaidByFiguresThatAreFrozenLateOrNotBorneOut` in internal/decide/owner, and `TestAHeaterThatSeemedToHaveStoppedIsClearedByItsLateDraw` in internal/decide/forecast
