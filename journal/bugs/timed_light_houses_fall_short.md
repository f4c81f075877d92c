# Baseboards on timed holds in light houses can give a third of their promise

- **Status:** open
- **Found by:** an independent test of the bridge. With no fault, an event that was admitted 127 kW expected only 39 kW thirteen minutes later.
- **How it shows:** 200 homes have 6 kW of baseboards, and air that holds 0.9 to 1.7 kWh a degree. They are asked for all that they have for two hours. These are kW a home:

  | Seed | Called after 20 minutes of readings: promised | Firm | Mean | After seven hours: promised | Firm | Mean |
  |---|---|---|---|---|---|---|
  | 7701 | 0.87 | 0.30 | 0.94 | 0.36 | 0.47 | 0.62 |
  | 7702 | 1.13 | 0.49 | 1.14 | 0.40 | 0.15 | 0.55 |
  | 7703 | 1.12 | 0.28 | 0.88 | 0.26 | 0.37 | 0.49 |

- **Cause:** Not traced. The promise seems to take a house that is yet to be learned for a heavier one than it is. Seed 7702 shows that learning is not all of it.
- **Test:** `TestTimedBaseboardsInLightHousesStillFallFarShort` in internal/verify/sim/virtual, which is expected to fail. Its run is not one of those above, and gives 0.86 of 1.15
