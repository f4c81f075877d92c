# With whole-degree thermostats, a steered cut is misreported

- **Status:** open
- **Found by:** the recorded test of a large feeder of inverters
- **How it shows:** On 3,600 homes the worst quarter hour is reported 0.17 kW a home out. That is 1.45 times what the guard allows, and was 0.90 times before cuts were steered.
- **Cause:** It came with steering, and is not traced further.
- **Fix:** None for the report. A drawn night with such sensors was also steered to 78% of its promise. It gives 101% now that [the least that is steered to grows with the band](../what-overshoot-was-made-of.md).
- **Test:** `TestALargeFeederOfInvertersWithCoarseSensorsPassesItsGuards/evening` in internal/verify/sim/virtual expects `reported` to fail.
