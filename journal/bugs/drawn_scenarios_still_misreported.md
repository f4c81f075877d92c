# About one drawn scenario in twelve is misreported

- **Status:** open (it was one in four)
- **Found by:** `experiments/band -random`
- **How it showed:** On seeds 12001 to 12060 and 14001 to 14060, 55 of each 60 had a whole cut within 10% or 0.07 kW a home. The truth was inside the band in 86% of quarter hours, and in 89% once it was widened. The worst, seed 14034, and 14046 have since been mended. Of seeds 16001 to 16032, 29 are now within the limit, and the band holds 93%. The worst, 16025, is 39% too high, and 16014, with coarse inverters in light air, 12% too low.
- **Cause:** Most have a coarse sensor, and sun, a change of wind or inverters. These have been traced, in kW a home:
  - 16025 is 0.35 high. A mirror is set aside if its model leaves half of the room's movement unexplained. Where the sun has kept a heater idle, nearly all of that movement is the household's. So over 600 of 1,000 houses go by their normal draw, in weather that is taken from the rest, which need most heat.
  - 16012 is 0.48 low in its first quarter hour. The sun had kept heaters idle, so lessons found the walls only 20 minutes into the cut. Until then three houses in four had no mirror, though the audit had found walls hours before. A wind also rose five minutes before the cut.
  - 16028 is 0.38 high in its second quarter hour, and 0.36 low in its third. A wind rose 12 minutes before the cut, and brought thermostats into step. The audit found it about ten minutes late, and mirrors are not run again through revised weather, so they swing that much late. The mean error is -0.02.
  - 16023's file on seed 77 delivers 78%. An unforecast wind ends in the cut. Heaters then need about 1.0 with no event, for 1.11 promised, and are already held to under 0.2. The truth is inside the band throughout.
- **Fix:** Partial. See [the audit's entry](../auditing-the-weather.md#a-second-look). These were tried, and not kept:
  - Set a mirror's misses against what running for a tenth of the time would move the room, if that is more. 16025 went to 0.01 low, and seeds 1 and 2 of its file from 0.29 and 0.32 high to 0.03 low. Six fresh scenarios with walls and exact sensors moved by about 0.01 at most. But `TestTheReportOfStripsIsStillOff` failed, at 0.077.
  - Do that only for heaters with no strips and under half duty. The gain was the same, and the tests of forecasts and reports passed. But `two-peaks` added overload on 2 transformers, against 1, which fails its guard. The overload was not traced.
  - Give a mirror to each house in which the audit finds walls. 16012 went to 0.35 low, and its later quarter hours were mostly worse.
- **Test:** `TestBaseboardsInSunAndWindAreKnownToBeOverreported` and `TestAWindJustBeforeACutIsKnownToUpsetAQuarterHour` in experiments/band, which are expected to fail
