# Aiming a scaled-down cut at its promise

A cut that was scaled down [aims at its ask](bugs/scaled_down_cut_aims_at_its_ask.md). Two bounds on `Order.wantedAt` were tried, each with the make-up on top. Neither was kept. Each figure is one run, with the changes to steering and a half-step audit in the last two columns.

| | No bound | The promise | The promise and a tenth |
|---|---|---|---|
| Night 31025, one feeder: mean cut; debt, °C; peak | 1.24; 0.30; 106% | 0.96; 0.21; 103.4% | 1.03; 0.27; 103.5% |
| `northmere` at a scale of 0.005, firm kW a home | 1.174 | 1.114 | 1.172 |
| `cancel-between-cuts`, the worst peak of 12 seeds | 108% or less | **128%** | **119%** |
| Drawn night 9: a cut that overlaps another, promised 0.12 kW, gives | All of it | **59%** | **80%** |
| `preheated-whole-degrees`, the report's error | 0.21 | 0.07 | Not run |

Night 31025 failed `feeder_rebound` and `recovery` under both. With the first bound, 62 of the 80 recorded nights were played. No measure moved beyond chance, and `kept_kw` went from 0.711 to 0.716.

## What it broke

- **A cancel.** On seed 5 of `cancel-between-cuts`, the load leaps ten minutes after the cancel, and then swings for hours. With no bound that seed gives 102%. Probably a smaller aim needs no preheating, so homes are still repaying the earlier cut, and the cancel brings their deadline forward. That was not traced, and the fault may be there without any bound.
- **Small promises.** Where doubt or an overlap has made a promise small, the ask was its only margin against chance.
- **Tests.** Under the first bound, 18 tests of the owner failed, three of the planner and six that run in virtual time. Most expect a small street to give more than it promised.

## What to try next

Bound the aim only once the cut has begun, so that preheating and the choice of homes stay as they are. Leave a margin in watts for each home, as well as a share. Trace the cancel first.
