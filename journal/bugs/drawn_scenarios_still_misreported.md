# About one drawn scenario in twelve is misreported

- **Status:** open (it was one in four)
- **Found by:** `experiments/band -random`
- **How it showed:** On seeds 12001 to 12060 and 14001 to 14060, 55 of each 60 had a whole cut within 10% or 0.07 kW a home. The truth was inside the band in 86% of quarter hours, and in 89% once it was widened. The worst, seed 14034, and 14046 have since been mended. Of seeds 16001 to 16032, 29 are now within the limit, and the band holds 93%. The worst, 16025, is 39% too high, and 16014, with coarse inverters in light air, 12% too low.
- **Cause:** Most have a coarse sensor, and sun, a change of wind or inverters. They were not traced one by one.
- **Fix:** Partial. See [the audit's entry](../auditing-the-weather.md#a-second-look).
- **Test:** `TestBaseboardsInSunAndWindAreKnownToBeOverreported` in experiments/band, which is expected to fail
