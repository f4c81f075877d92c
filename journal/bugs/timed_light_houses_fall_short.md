# Baseboards on timed holds in light houses can give a third of their promise

- **Status:** fixed
- **Found by:** an independent test of the bridge. With no fault, an event that was admitted 127 kW expected only 39 kW thirteen minutes later.
- **How it shows:** 200 homes have 6 kW of baseboards, and air that holds 0.9 to 1.7 kWh a degree. They are asked for all that they have for two hours. These are kW a home:

  | Seed | Called after 20 minutes of readings: promised | Firm | Mean | After seven hours: promised | Firm | Mean |
  |---|---|---|---|---|---|---|
  | 7701 | 0.87 | 0.30 | 0.94 | 0.36 | 0.47 | 0.62 |
  | 7702 | 1.13 | 0.49 | 1.14 | 0.40 | 0.15 | 0.55 |
  | 7703 | 1.12 | 0.28 | 0.88 | 0.26 | 0.37 | 0.49 |

- **Cause:** There were two. A history by the hour cannot show a cycle of half an hour, and the fit then took air that holds 1.3 kWh a degree for 100. Each zone's typical house followed its own houses down. On 1,100 such homes the promise was 2.19 kW, and the worst quarter hour gave 1.69.
  Once they were learned, the rest was chance. A quarter hour of 200 baseboards of 6 kW strays by 0.15 kW a home, and the promise kept the same share in hand whatever the number of homes.
- **Fix:** Until six changes between readings have been studied, a house whose history has not shown its air is taken to store 1.5 kWh a degree. The promise also allows for the cycles of so few. The 1,100 homes were then promised 0.19 and gave 0.23. That is far less than 1.69, which only came of planning no recovery: when learned, the feeder's ceiling allows them 0.36.
- **Test:** `TestTimedBaseboardsInLightHousesKeepAPromiseMadeBeforeTheyAreLearned` in internal/verify/sim/virtual
