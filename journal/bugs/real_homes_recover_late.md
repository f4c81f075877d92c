# `real-homes` recovers a few minutes late

- **Status:** fixed, once recovery was steered by the meters and [the forecasts were mended](../real-homes-foreseen.md). Seeds 7001 and 7002 recover in 201 and 212 minutes, and seed 131 passes. The rest of this entry is from before.
- **Found by:** `TestGuardsHoldInEveryKindOfScenario/real-homes`, with `-kinds`
- **How it showed:** At scale 0.4, four seeds of four pass the 360 minutes that are allowed. None did at 982751f3. Figures are minutes, then firm kW a home, from single runs.

| Build | Seed 131 | 1 | 2 | 3 |
|---|---|---|---|---|
| 982751f3 | 181; 0.299 | 214; 0.514 | 182; 0.443 | 226; 0.453 |
| Before 43c34976 | 123; 0.317 | 123; 0.352 | | |
| 547c0e9c | 366; 0.440 | 392; 0.527 | 367; 0.485 | 367; 0.492 |
| Cold homes outrank the ceiling an hour before they are due, except in sizing | 336; 0.443 | 364; 0.512 | 362; 0.486 | 349; 0.493 |
| The same, in sizing too | 345; 0.455 | 364; 0.509 | | |
| Instead, doubt raises the ceiling, as it did before 43c34976 | 206; 0.554 | 360; 0.577 | 363; 0.580 | 362; 0.575 |

- **Cause:** Partly known. The feeder's ceiling holds cold homes back until 30 minutes before the guard, and 43c34976 both lowered that ceiling and deepened the cut. The earlier hour raises the feeder's peak from 97.5-98.9% to 98.9-100.6%.
  With a higher ceiling the sizing spends the room, and is late again. So it probably underrates how many of these homes stay cold. That was not traced.
- **No effect:** Lifting the ceiling to the coming load an hour sooner, an earlier due time for homes with a setback, and not letting neighbours stand in for a heat pump's draw.

Letting cold homes outrank the ceiling an hour sooner was not kept. On six seeds of `rough-night` it took the transformers with added overload from 3 to 6 in all, and two seeds then failed that guard, where none did without it.
