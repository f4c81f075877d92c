# Three reports that were within their limits no longer are

- **Status:** open
- **Found by:** the tests of earlier bugs
- **How it shows:** Each is one seed, and errors are kW a home.

  | Case | At 53d0816d | Now |
  |---|---|---|
  | Heavy walls after a power cut, worst quarter hour | 0.068 | 0.077 to 0.084 |
  | `real-homes-cold`, seed 2, worst quarter hour | 0.065 | 0.086 to 0.09 |
  | Frosting inverters in light air, the whole cut | Within a tenth | 0.73 for 0.84 |

- **Cause:** Not traced. [Changes to baselines and to the blend](../sorting-wrong-reports.md) came in between, and so did deeper cuts.
- **Fix:** None yet.
- **Test:** `TestTheReportIsTrueOfHouses` and `TestTheReportInDeepColdIsTrueOnSeedsThatOnceWereOff` in internal/verify/sim/virtual expect the first two, and `TestFrostingInvertersAreKnownToBeUnderreported` in internal/verify/band the third
