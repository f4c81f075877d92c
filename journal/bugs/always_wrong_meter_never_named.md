# A meter that had the wrong multiplier from the start was never named

- **Status:** fixed
- **Found by:** an outside check, as a lead
- **How it showed:** With no history, a meter that read 1.4 to 2.5 times the load stayed trusted. One that read 0.6 was named after 40 minutes, and trusted again after 70.
- **Cause:** The gain was asked only about a level that was odd, and a meter with no sound past has an ordinary level.
- **Fix:** The gain is also followed over three days, and compared with the median of the feeder's meters, since devices that misjudge their watts move them all. In twelve simulated nights the medians lay between 0.81 and 1.15, and no sound meter was surely below 0.77 of its median or above 1.11. A meter that is found low has all that it taught forgotten. Meters that are all out alike by under a half still pass.
- **Test:** `TestAMeterThatWasAlwaysWronglyScaledIsNamedAndReturns` and `TestAMeterIsJudgedBesideItsNeighbours` in internal/decide/forecast
