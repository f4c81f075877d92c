# In deep cold the report for heavy houses is still too low on some seeds

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** At a scale of 0.4, `real-homes-cold` is off by 1.36, 1.02 and 1.38 times what is allowed on seeds 1, 3 and 11, and passes on seed 2 and its own. Since first plans there changed, seed 1 passes and seed 2 is off by 0.09 kW a home. Since local rounds keep to the promise, seed 2 passes at 0.065, and of seeds 1 to 9, seeds 3, 5, 7 and 9 are off by 0.075 to 0.15.
- **Cause:** Inverters that are left alone make the weather seem about 1 °C warmer after sunset, since their walls are poorly known. The held homes, on strips, are then given too low a baseline.
- **Tried first:** A lasting error for each kind of heater was nil before the cut, and did harm elsewhere. Counting less on heaters that run flat out changed nothing. Trusting the homes that are left alone less gained about 0.01 kW, and is kept. Trusting them less the more they live on their walls gained 0.02 on the four seeds that it was chosen on, and nothing on six others, where three or four fail, at up to 0.13. Keeping the walls' time at its guess was worse. The error is all in the baseline, and grows through the cut to 60 W a home. What to try next: the zone's estimate of its walls' time runs from 2.2 hours to 0.7 within one cut, and from 5.3 to 1.2 in `all-strips`, where the truth is about 2.4, probably because it takes an error in the exchange for one in the time.
- **Fix:** [Mirrors](../mirrors.md) need no estimate of the weather, and fit the walls' time together with the exchange.
- **Test:** `TestTheReportInDeepColdIsTrueOnSeedsThatOnceWereOff` in internal/verify/sim/virtual
