# More from tight grids, and shorter holds

## The problem

Where transformers or the feeder were tight, we gave far less than there was room for: 0.44 kW a home with cars, 0.60 with no meters. Yet recovery on most files took 280 minutes of the 360 allowed.
We wrote 31 more scenario files, and printed each step's room beside its use. Figures are mean firm kW a home in virtual runs, on one to eight seeds. Other changes came between rows.

## What was kept

| Change | Where it showed | Before | After |
|---|---|---|---|
| Batteries are sized apart from homes, and room that comes early is not cancelled by a cold night | `electric-cars.yaml` | 0.41 | 0.57, but recovery took 414 minutes |
| Homes are never held below their normal draw for the sake of a margin, since that cannot prevent *added* overload | The same | 0.57 | 0.58, in 337 minutes |
| The no-event peak is taken as 1.7 standard deviations above the mean, not 1.3, and homes may draw 1.5 above their mean, not 1 | `neighbours.yaml` | 0.77 | 0.96 |
| Until the cut begins, replans hope for 55% of the prior rate of overrides, not 75% | 2,400 typical homes | 1.08 | 1.12 |
| The margin under the ceiling follows the roughness of the hourly load, and less the thermostats' swing (with the rest) | All baseboards | 0.84 | 1.34 |
| Homes that take part may keep the debt that spared ones do not | Burlington | 0.17 | 0.23 |
| A slow heater claims what it would lag by in an hour | Four events in three cold days: longest recovery | 389 | 352 |
| Dips of up to 0.12 °C do not keep a warm house ahead of a battery | `two-node.yaml`: seeds failing, of four | 3 | 0 |
| Overlapping events aim 50 minutes early, not 30 | rough-night, seed 80: recovery | 373 | at most 314 |

Homes' 1.5 deviations became 1.4: at 1.5, three runs of 24 with cars or neighbours failed `added_overload`, and at 1.15 three of eight with cars failed `recovery`.
The hour of lag became 1.2 hours; at two, recovery with IEEE loads took 372 minutes. A harmless dip of 0.3 °C failed recovery on three seeds of four.

Smooth loads rebounded to only 96 to 98% of their peak, and the IEEE households to 102%, because they burst within the hour and history comes by the hour. Lowering the margin for all failed Burlington at 103.1%.
The one sign we have is that their hourly curve is jagged too: an hour lies 1.7% from its neighbours' mean, against 0.7%. That rests on two kinds of load, and IEEE loads still come within half a point of the guard.

## What was dropped

| Tried | Outcome |
|---|---|
| 2.15 °C of droop in place of 1.95 | No gain, but for heavy houses |
| Recovery due 30 minutes later | 0.02 to 0.06 kW more, and up to 378 minutes with cars or IEEE loads |
| A quarter of a deviation more off all sizing | Neighbours fell from 0.88 to 0.65 |
| 1.35 deviations under the limit for all | Cars held, but the solver's very tight case fell from 61% to 57%. Only error beyond a tenth of the load now gets the wide margin: 63%. |
| Letting homes go wherever cars push the mean over the limit | No change with cars, and a later recovery after a derating |
| Counting half or none of a heater's gain if it falls behind later | No help in deep cold. The cause was the auction, above. |
| Requiring room for small debts on the feeder too | Baseboards fell from 0.52 to 0.19 |

## A night's hold for a 20-minute cut

With no history and no meters, the last plan on a small transformer ended 10 to 11 hours after the cut, on average. With both it was little better. Nobody was released while any claim on the transformer was unmet, and on a tight one that is always.
A debt of 0.15 °C also counted as free, even with no room at all to repay it.

Now a transformer needs room for 70% of its debt in whole turns, or it is left alone, and homes become overdue in proportion to the cut.

| 20 minutes, no history | 95% of homes free, hours after the call | The last |
|---|---|---|
| No meters, and nobody overdue | over 13 | over 13 |
| Homes overdue | 8.3 | over 13 |
| And batteries due in proportion | 7.0 | 9.2 |

Four of those hours are the spread that keeps thermostats out of step. On a roomier grid with no history the last home took 11 hours.
Easing for all at once starved batteries, which ended 9 to 18% low, so homes wait for them, for a time.

## Two faults found on the way

- Homes behind a derated transformer were to be let go "after the next step". Each replan began with a next step, so with a replan every round they never left. They now leave as a step begins.
- Once the baseline knew of the pick-up after a power cut, the planner added the usual swing on top of it, though every heater is already on. Homes were let go into that with their strips, and 56 transformers of 180 got added overload. With the swing worked out for each step, one did.

## What physics forbids

- After 90 minutes without power early in recovery we take about 500 minutes. A full cut, a little deeper than ours, with every home released at once and no limit at all, takes 470 to 498.
- With a deadband of 2 °C, recovery never counts as done: two thermostats out of phase are over a degree apart an eighth of the time.

## On seeds that were not used for tuning

Seeds 51 to 56. After is a12355c, which includes other work on the forecast. **78 of 102 runs held every guard before, and 93 after.**

| Scenario | f10456f | Runs that failed | After | Runs that failed |
|---|---|---|---|---|
| Typical homes, three hours | 1.06 | | 1.07 | |
| A limit of 1.0 times nameplate; of 0.9 | 0.76; 0.33 | | 0.83; 0.43 | |
| `electric-cars.yaml`; cars in 15% of homes | 0.44; 0.73 | | 0.54; 0.85 | |
| `no-meters.yaml` | 0.91 | | 0.99 | |
| IEEE loads | 0.86 | | 0.91 | |
| `morning.yaml` | 1.10 | | 1.11 | |
| Four events in three cold days | 0.79 | 3 recovery | 0.86 | |
| A storm reserve in 80% of homes | 0.70 | 4 delivered | 0.98 | |
| A quarter of homes lose power in the cut | 0.68 | 6 delivered | 0.79 | |
| 35% of one feeder overrides | 0.59 | 5 delivered, 2 added overload | 0.71 | 2 added overload |
| 15% of all homes override | 0.72 | 4 delivered | 0.72 | 4 delivered |
| `two-node.yaml` | 0.99 | 2 recovery | 1.00 | 2 recovery, by up to 30 minutes |
| `derated.yaml` | 0.91 | | **0.88** | |
| `burlington.yaml` | 0.23 | | **0.21** | |
| Burlington with heavy houses | 0.34 | | **0.33** | **recovery and debt, once each** |

So the two-node fix did not carry over to new seeds, and deep cold is a little worse. Light air keeps the share of cold homes near 5% for hours, and one late rise sets the figure.

`northmere.yaml` at `--scale 0.02`, seeds 901 to 903, went from 1.107, 1.139 and 1.139 to 1.162, 1.167 and 1.170. At a quarter of full size, seed 801 gave 1.138 at e7f0466, with added overload on 3 of 7,500 and a worst rebound of 101.9%.
Its worst quarter of an hour is now the last, where at a fiftieth of full size the cut tails off by 0.1 kW.
