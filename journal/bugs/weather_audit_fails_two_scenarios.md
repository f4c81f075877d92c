# Since the weather is audited, two scenarios fail their guards

- **Status:** fixed
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`
- **How it showed:** In `large-batteries`, over 5% of homes were still cold 589 minutes after the cut, they ended 0.46 °C below their twins, and a report was 0.159 kW a home out. In `cold-spell` a report was 0.124 out. Both began at cf8217c9.
- **Cause:** A heat pump that had not yet switched might have been an inverter, so [the audit](../auditing-the-weather.md) let its running hours teach its free heat, but not what its house stores. Its held hours taught both. The two estimates then chased each other, up to 18 °C of free heat. The rule against open windows kept the high ones, so the zone seemed 3 °C warmer than it was.
- **Fix:** A unit that is off or flat out answers no draught, so those hours teach everything. Under a plan, a house may lose whatever free heat it had beyond its neighbours'. The worst error in `large-batteries` is now 0.017.
- **Test:** `TestAHeatPumpThatRanFlatOutUntilItWasHeldIsGivenNoFreeHeat` in internal/decide/forecast, and both scenarios
