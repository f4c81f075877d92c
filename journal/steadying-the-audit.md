# Steadying the audit

The audit takes two steps of Gauss and Newton's method every five minutes. Three cases show how it can go wrong. Each figure is one run.

- **Preheating:** `inverters-preheat`, from night 31015. The fit [loses the walls](bugs/audit_loses_the_walls.md).
- **At rest:** a quarter of night 32026. With no home held, the fit swings from one audit to the next.
- **A cut's start:** `coarse-thermostats-evening` at a scale of 3, on seed 9802. The houses' quick response must double within one audit. Meanwhile the weather makes up for it, and is 10 °C out or more.

| Step of the crowd's terms | Preheating: the weather, °C | At rest: its largest swing, °C | A cut's start: of the promise |
|---|---|---|---|
| Whole | -21 to 24 | 9 | 96% |
| Half, and half of the weather's | -2 to 1 | 1 to 2 | Not run |
| Half, with the weather solved again | -2 to 2.5 | 1 to 2 | **84%** |
| The same, for up to eight steps until it settles | -2 to 2.4 | 1 to 2 | **88%** |
| Seven tenths, with the weather solved again | -2 to 2 | 1 to 3 | 93%, and it fails `reported` |
| The same, for up to eight steps | -2 to 2 | 5 | **88%** |
| Whole, but half after a turn, with the weather solved again | -2 to 1.3 | 6 | 97% |
| **Whole, but the quick response falls by a quarter at most** | -2 to 1.3 | Not run | 96% |

The last was kept. It changes nothing in a run that never meets the bound, so the audit follows a real change of wind as it did. The fifth and seventh rows have that bound too.

## Wrong guesses

- **That damping is free.** Half steps mended the first two cases, and passed all of the forecast's tests. Only the third showed their price.
- **That the spike at a cut's start is a fit that has yet to converge.** More steps made it larger: 21 °C for 11. The best fit itself is wrong in those minutes.

## What is left

The swing at rest is not mended, and no test shows it. Half steps would end it, so they might be taken only while no home is held. The spike at a cut's start needs a stiffer prior on the weather in the step in which most houses are first held.
