# Since the weather is audited, two scenarios fail their guards

- **Status:** open
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`
- **How it showed:** In `large-batteries`, over 5% of homes are still cold 589 minutes after the cut, they end 0.46 °C below their twins, and a report is 0.159 kW a home out. In `cold-spell` a report is 0.124 out.
- **Cause:** Not traced. `large-batteries` passes at 4dde34bd, just before [the audit](../auditing-the-weather.md).
- **Fix:** None yet.
- **Test:** `TestGuardsHoldInEveryKindOfScenario`, with `-kinds`, expects it
