# The report in deep cold is off again

- **Status:** open
- **Found by:** `TestTheReportInDeepColdIsTrueOnSeedsThatOnceWereOff` and `TestTheReportIsTrueOfRelaysAndOfStrips` in internal/verify/sim/virtual
- **How it showed:** In `real-homes-cold`, at a scale of 0.4, the worst quarter hour's report is 0.08 to 0.10 kW a home out on seeds 1, 2 and 9. They were within 0.07 before [the forecasts changed](../real-homes-foreseen.md).
- **Cause:** Not traced. The error grows with the cut, which is now deeper, and undoing any one of these changes does not mend both seeds. Figures are the error and the firm kW a home, from single runs.

| Undone | Seed 1 | Seed 9 |
|---|---|---|
| Nothing | 0.100; 0.68 | 0.090; 0.65 |
| Plans take walls from the trackers | 0.087; 0.43 | 0.071; 0.45 |
| Strips wait for a sag | 0.082; 0.42 | 0.068; 0.44 |
| Inverters' houses store as their peers do | 0.110; 0.70 | 0.092; 0.68 |
| An inverter is studied at its least speed | 0.094; 0.66 | 0.041; 0.51 |
| A heat pump that has never switched is not studied | 0.109; 0.68 | 0.093; 0.66 |

The baseline of inverters with strips is 0.03 to 0.06 kW a home too high throughout the cut. That of other heat pumps, and of batteries late in the cut, is about 0.02 too high.

Undoing both the sag and the study at least speed brings all three seeds within 0.06. But it halves what is admitted, and `all-strips` is then 0.082 out.
