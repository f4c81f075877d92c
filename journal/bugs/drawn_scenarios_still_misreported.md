# About one drawn scenario in fourteen is misreported

- **Status:** open (it was one in four)
- **Found by:** `experiments/band -random`
- **How it showed:** Of 180 fresh scenarios, 13 had a whole cut over 10% and 0.07 kW a home out, the worst by 42%. The truth was inside the band in 86 to 89% of quarter hours.
- **Cause:** All but one had sun or a change of wind. They were not traced one by one.
- **Fix:** None yet. See [the audit's entry](../auditing-the-weather.md#what-is-left).
- **Test:** `TestInvertersInSunshineAreKnownToBeUnderreported` in experiments/band, which is expected to fail
