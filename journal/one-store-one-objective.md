# One store, and an objective

## The problem

The planner had no objective. It sized a cut by a formula for what could be repaid, with tuned margins, and had separate code for heaters and batteries.
On Burlington's night it gave 0.2 kW a home while homes ended 0.06 to 0.11 °C in debt, of 0.25 allowed. With real equipment, or night setbacks, it gave more and failed the guards.
Commit 1bad0f5 holds it.

Every device is now one leaky store, the allocator does not know the kinds, and a search on one number, the debt that a home may keep, finds the deepest cut for which a simulation expects the guards to hold.
A throw-away prototype had shown that the objective and the ceiling are where the kW are. Its figures were not rerun.

## Old and new

Firm kW a home. Files are one feeder of 1,400 homes unless named, on seeds 1 and 2 for the old planner. The new figures are from seed 11, which was not used for tuning, so the columns differ by chance too: about 0.04.
The forecast changed between the two.

| Case | Old | Its failed guards | New | Its failed guards |
|---|---|---|---|---|
| `northmere` at 0.01 (old: seed 37) | 1.15 | | 1.16 | |
| The same at -21 °C (old: seed 37) | 0.53 | | 0.64 | |
| -21 °C with 12 hours' notice | 0.70, 0.55 | | 0.78 | |
| `burlington` | 0.21, 0.18 | | 0.43 | |
| The same, with every server lost five minutes in | 0.28, 0.29 | | 0.45 | `recovery` on one of four other seeds |
| Cuts at midnight; 06:00; 13:00; 21:00 | 0.39; 0.45; 0.62; 0.72 | | 0.60; 0.71; 0.60; 0.87 | |
| Half of homes set back at night | 1.12, 1.16 | `recovery`, `feeder_rebound` | 0.84 | |
| Light and leaky houses | 0.74, 0.75 | `recovery` | 0.69 | |
| Batteries that start empty | 1.08, 0.98 | `recovery`, `debt` | 1.29 | |
| Inverters, relays and solar batteries | about 0.7 | `recovery`, `debt`, `reported` | 0.47 | `recovery` on one other seed, by a minute |
| The same at -21 °C | not run | | 0.54 | `reported` |
| Coarse sensors and an unforecast wind | 0.83, 0.79 | `recovery`, `debt`, `reported` | 0.94 | `recovery` |

An offer took 39 µs a home against 24, on a busy machine, with every step of the recovery fine.

## What each change gave

Other changes came between rows. "Cold" is the feeder at -21 °C.

| Change | Where | Before | After |
|---|---|---|---|
| A promise that the allowances cannot cover sends the search up, not down; claims favour light houses and steepen; fine steps | Cold; Burlington | 0.46; 0.10 | 0.76; 0.36 |
| Strips count in the baseline only once the house has sagged, and such homes leave at once | Burlington | 0.36 | 0.42 |
| The search simulates the room that later rounds will have, with no reserve for overrides | `neighbours`; `no-meters` | 0.75; 0.84 | 1.05; 1.05 |
| A battery's allowance is soft, and its refill after an override is counted | `large-batteries` | 1.10 | 1.55 |
| A battery's level is 5% of its capacity, not 10%, so that it outbids weak heaters in time | Burlington | 0.43 | 0.52 |
| First plans leave an earlier cut's turns and slots alone | Two cuts, servers lost | never recovered | no home cold |
| Steps stay fine for 7 hours of recovery, not 4 or 6 | `no-meters` | 0.91, 0.92 | 0.98 |
| A home about to be set back keeps a quarter of a degree, and counts on only its share of the room | Setbacks | 1.01, two guards fail | 0.85, none |
| A free heat pump on its strips is not taken to make up a chance lack with them | Real homes at -21 °C: debt | 0.28 °C | 0.06 °C |
| Mean debt of 0.15 °C, not 0.17 | Burlington with no servers: seeds of four that recover | 1 | 3, for 0.04 kW |

## What failed

| Tried | Outcome |
|---|---|
| Judging the guards on the plans' own reserves | It predicted 5% cold where 0.4% were, and gave away a fifth of the cut |
| Letting heaters that run flat out leave at once | 0.41 to 0.33 on Burlington: the rest of the street bears the whole squeeze |
| Where turns cannot repay, the coldest leave before any turn is given | 0.87 to 0.82 in the cold, and more time over the limit |
| Claims four times as steep past half a degree, not two | 0.79 to 0.72 in the cold |
| Urgency of 0.4 or 1.6, not 1 | Within 0.08 either way, and no better overall |
| Sizing again to the planned bounds whenever a cut under way is at risk | One late alarm took a firm 1.0 to 0.57. It now aims only at the alarm's own bound, and not in the last half hour |
| Inverters' doubt as a higher drain in each home | Weak homes then fail at any depth: 0.03 to 0.4 kW from one seed to the next, and still cold |
| The same doubt on the feeder's load, with part of it on its peak | Kept. At 25% it gave 0.30 to 0.47, at 33% 0.10 to 0.25, and at 21% 0.43 to 0.63 |
| No margin for free thermostats wherever the usual peak is over the limit | 170% of the twins' time over the limit on `derated`. It now needs the mean to be over |

I expected the ceiling to bind on Burlington. Raising it by 1.5% gave 0.02 kW. The debt bound binds, and the simulation overstates that debt there by about 0.05 °C while it understates it after a morning cut by as much.

## What is still wrong

- The doubt about inverters stands in for a forecast that is about 7% low at night. It should go when that is learned.
- With no servers, Burlington's share of cold homes lies near 5% for hours. Neither a wider allowance for model error nor earlier ends helped.
- The promise is made at the call and outranks the guards, so wind that comes an hour into the cut fails `recovery`.
- `derated` passed `over_limit` at about 105% until overdue homes could leave without a turn, and is now near 120%. Without that rule the last homes on a tight street are held all night.
- Preheating is for two hours, batteries are not filled beforehand, and the promise starts from a guessed 4% of overrides an hour, not the programme's own.
- It has 150 named constants, where the old one had 128 by the same count and the goal was a few dozen. Each has a reason beside it, but only those above have a figure.

## On fresh seeds, at full size

The figures above were mostly taken on small fleets and a few seeds. Larger runs on seeds that nobody had seen were less kind.

| Build | `real-homes`, full size, five seeds: firm kW a home | Guards failed |
|---|---|---|
| The first rewrite | 0.08 to 0.30 | `reported` on five, `recovery` on four |
| With the doubt about modulating units moved to the feeder | 0.32 to 0.42 | `reported` on one |
| With less debt kept | 0.21 to 0.62 | `reported` on two |

Each row has its own seeds. The spread of the last suggests that the size of a cut hangs on the forecast of one night peak, but that is not traced.
`rough-night` is worse: on seeds 1 to 24 the last release fails no guard, and this planner fails `recovery` on five.

A shed was promised from the whole section's reduction, less the whole section's noise. Alone, that gave it 0 W. Beside an event, it gave 27 kW that the event had taken already.
It is now promised the fall at its own meter, less one standard deviation of its thermostats' load.
