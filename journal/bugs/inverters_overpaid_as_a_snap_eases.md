# Inverters were overpaid as a cold snap eased

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With half-degree sensors, 1.93 kW a home was reported for 1.55.
- **Cause:** Lessons gave such houses far too much capacity, so their mirrors lagged the weather by hours.
- **Fix:** The zone is [audited](../auditing-the-weather.md): weather and houses are fitted together to four hours of energy totals and readings. Until a plan comes, the mirror is also kept at the unit's own draw.
- **Test:** `TestReportsOfStreetsThatOnceMisledThem` in internal/verify/sim/virtual
