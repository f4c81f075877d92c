# Three reports that were within their limits no longer are

- **Status:** open
- **Found by:** the tests of earlier bugs
- **How it shows:** Each is one seed, and errors are kW a home.

  | Case | At 53d0816d | Now |
  |---|---|---|
  | Heavy walls after a power cut, worst quarter hour | 0.068 | 0.077 to 0.084 |
  | `real-homes-cold`, seed 2, worst quarter hour | 0.065 | 0.086 to 0.09 |
  | Frosting inverters in light air, the whole cut | Within a tenth | 0.73 for 0.84 |

- **Cause:** The frosting case was already so before [the changes to baselines](../sorting-wrong-reports.md). It is admitted 0.70 where it was 0.59, so all its homes are held from the start. The audit then learns how light their air is only in the first half hour. Meanwhile it finds the weather up to 4 °C too warm, and 1 °C stays. The other two are not traced.
- **Fix:** None yet.
- **Test:** `TestTheReportIsTrueOfHouses` and `TestTheReportInDeepColdIsTrueOnSeedsThatOnceWereOff` in internal/verify/sim/virtual expect the first two, and `TestFrostingInvertersAreKnownToBeUnderreported` in internal/verify/band the third
