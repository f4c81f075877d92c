# What binds in the cold

Figures are kW a home, as admitted; firm, from single virtual runs on seed 7001 unless another is named. Other work landed meanwhile, so compare only within a row.
*Deep* is two feeders of `deep-cold`, with 2,312 homes. *Blind* is `burlington-no-servers`.

## The problem

Cold nights gave about two thirds of their targets. The simulated lack of each class of home, on each class of transformer, showed three different limits.

| Night | What binds |
|---|---|
| Deep | In the hills a third of the transformers took no part, batteries included. On the rest, weak heaters end the cut by counting as cold |
| Burlington | The feeder's ceiling. Batteries take nearly all of the night's room, and the mean debt then ends the cut |
| Mild | The last quarter hour, in which all that can be held is off. The promise is that less a margin of 8% |

## Each change by itself

| Change | On | Before | After |
|---|---|---|---|
| Batteries are filled first | `notice-and-export` at 0.005 | 1.21; 1.40 | 1.33; 1.48 |
| The same | `burlington-notice`, which has no room to fill them in | 0.93; 0.93 | 0.94; 0.95 |
| That, and abilities survive a failover | `deep-cold-notice` at 0.005 | 0.73; 0.98 | 0.90; 1.02 |
| Homes are paused where no turn fits | Deep | 0.68; 0.72 | 0.71; 0.79 |
| Recovery may stay 1.5% above the no-event load | Burlington | 0.52; 0.55 | 0.56; 0.61 |
| No rest before a replan that gains much | Blind: minutes to recover, seeds 7001 and 7005 | 365, 557 | 264, 331 |

Filling reuses the plan's boost, so cancels and withdrawals needed no new rule. A new owner had known no abilities until each device reported, so a call just after a failover was promised on two hours of preheating.
The 1.5% became about 1.2%, after a blind night reached 103.5%. It was then kept to margins of over 2%, and gave 0.58; 0.57 and 0.59; 0.62 on seeds 8203 and 8204, and 1.00; 1.04 with notice on 8202.
That rule and the replan with no rest were held back, and [came in later](room-in-a-recovery.md). Each took one test of the report to 0.073 kW a home, where 0.07 is allowed. The first needs the second, for blind nights.

## Tried and dropped

| Tried | Result |
|---|---|
| No margin under Burlington's peak | 0.63; 0.67 to 0.70, but the feeder reached 104 to 105%. That is what the target of 0.68; 0.72 would cost |
| Only batteries join where no turn fits | Deep 0.71; 0.74 |
| Those batteries are spent whatever their room | 0.73; 0.81, with two transformers overloaded |
| Larger allowances for strong heaters, or a smaller kept debt | Within 0.01, or up to 0.05 less |
| Debt goes to heavy houses; furnaces give all | Nothing that showed |
| Counting a slow heater's debt from where it would be in its deadband | Blind recovered in 308 minutes for 363, and deep 20 to 40 sooner. But 1.5% of devices then joined only in a later round, for 0.8%. Worth another try |
| Pausing more homes in the second round | One tight feeder's mean rose from 0.44 to 0.67, for the same promise, and 8% of devices were armed late |
| A battery claims a level more | Burlington's seed 7002 rose from 0.54; 0.58 to 0.57; 0.62, and two others fell by 0.01. Two guards at their edge failed |
| Planning for 3% cold | Deep gained about 0.03, and `late-call` recovered in 437 minutes for 133 |
| Planning for a debt of 0.24 °C | Burlington gained 0.03. But `late-call` truly owes 0.23 to 0.28 after nine hours |
| The margin for overrides only on what first plans give alone | 0.01 to 0.02 more, and `late-call` failed `recovery` |
| Fitting weak heaters first, freeing homes late in a step, keeping less room for slots | Blind recovery moved by under 30 minutes |
| Steeper claims as recovery falls due | `late-call` had 5.6% cold for 4.0% |
| Leaving by the feeder's room, and not evenly | No lower peak after a morning cut |

## A derating

`derated` gave 80% of its promise in its last quarter hour. I expected that aiming below the promise earlier would save heat for the end. It gave 83% either way.
The derated homes were 0.7 °C down when comfort began to run them, because their allowance counted only turns. They are let go under the no-event peak, and recovered with an hour to spare.
Pauses gave 83%, half a degree more allowance 85%, and not lowering the kept debt there 91%.

## Guards at their edge

`late-call`'s recovery, `rough-night`'s added overload, both figures of `derated` and several reports each passed and failed on their own seeds as unrelated rules changed.
The starting build fails the first two on one seed in three. The 1.2% above, and its end eight hours after the cut, were chosen after such failures.
So a pass on the own seed says little about those; sweep them.
