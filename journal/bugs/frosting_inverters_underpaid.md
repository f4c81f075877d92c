# Inverters that frost were underpaid

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With half-degree sensors, 1.16 kW a home was reported for 1.45.
- **Cause:** Their mirrors had no frost, and the correction that made up for it faded in a cut.
- **Fix:** The zone is [audited](../auditing-the-weather.md): weather and houses are fitted together to four hours of energy totals and readings. Each house's need comes from its own total, frost included, and does not fade.
- **Test:** `TestReportsOfStreetsThatOnceMisledThem` in internal/verify/sim/virtual
