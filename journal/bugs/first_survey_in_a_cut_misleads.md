# A first survey in a cut misleads the baseline

- **Status:** fixed
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`, once a new owner took its first lessons sooner
- **How it showed:** In `lost-site`, whose cut begins seven minutes after the first reports, the report was 0.07 kW a home high, and 0.10 at worst.
- **Cause:** The few homes that the cut left alone made their zone seem 3 °C colder. They are no fair sample, and no lesson had yet shown how fast they cool.
- **Fix:** In a zone's first surveys, such homes count for as little as they do where houses have walls. The bias is 0.015 on two seeds.
- **Test:** That scenario
