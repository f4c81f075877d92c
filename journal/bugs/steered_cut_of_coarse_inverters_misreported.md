# With whole-degree thermostats, a steered cut is misreported, and can be steered short

- **Status:** open
- **Found by:** the recorded test of a large feeder of inverters, and a drawn night
- **How it shows:** On 3,600 homes the worst quarter hour is reported 0.17 kW a home out. That is 1.45 times what the guard allows, and was 0.90 times before cuts were steered.
  On a drawn night of 1,300 homes with baseboards, lockouts and half-degree sensors, the report swings by 0.15. The cut is trimmed to it, and gives 78 to 87% of a promise of 0.5. It gave 137% unsteered.
- **Cause:** It came with steering, and is not traced further. On the drawn night the live baseline itself swings by a tenth, and steering takes that for a surplus.
- **Fix:** None yet. The least that a cut is steered to should grow with its report's band.
- **Test:** `TestALargeFeederOfInvertersWithCoarseSensorsPassesItsGuards/evening` in internal/verify/sim/virtual expects `reported` to fail. The drawn night has no test
