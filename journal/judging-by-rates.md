# Judging the planner by rates

The planner was judged by about sixty named scenarios and forty smaller tests, each on one seed. Some had to pass and some had to fail. Any change to the planner deals a run's luck afresh, so each change tripped a few, and the cure was often an exemption in the planner or another seed.

To see how much was luck, `links.deal` now gives messages other delays and losses, and changes nothing else. On one other deal, five of 37 such tests failed. The test of a take-over's peak had passed by 3 W. With rooms that differ by up to 0.1 °C, [eight streets of ten fail it](bugs/take_over_passes_limit.md).

## Drawn nights

[A seed now draws a whole night](../docs/nights.md). CI plays the seeds 1 to 80, which took 117 core-minutes on a busy machine. No seed was chosen or left out.

| How to draw | Verdict |
|---|---|
| One stream, as the tests of random timelines do | A new draw changes every night, and voids the record |
| A stream for each part of the night | A new option in a list still changes most nights that use the list |
| **A number for each name. Each feature has its own chance, and each option throws for itself** | Chosen. It also gives `--with` and `--without` for nothing |

The world chose a step's victims by its place in the timeline, so a new step still changed the others. A step may now carry a seed.

Each night is a process of its own. That costs a second or two, and a panic then names its seed and spares the rest. A night's profile has no hot spot: learning takes a third, planning a sixth, and the homes and their links a fifth.

The first 80 nights broke a promise seven times, by three causes:

| Nights | Cause |
|---|---|
| 18, 30, 35, 55, 75, 76 | [A rounded room hid a floor run behind a hub](bugs/rounded_room_hides_floor_run.md). Fixed |
| 76 | [A lockout behind a hub](bugs/lockout_behind_hub_passes_its_turn.md). Open, and that pair is no longer drawn |
| 74 | Overbooking after an outage, which had been found already. Fixed |

On a later build, night 30 overbooked one minute by 681 W after its outage. That too is fixed.

## The rule

A fixed bound on each rate is too blunt: 6 failures in 80 have a standard deviation of 2.4. But most of that is the choice of nights, which a pair of runs shares. So each night is set against its own record, and the test is the exact one of random signs.

My first rule counted only failures, and I expected that to do. **It missed the planted loss of the promise's margin.** Failures of `delivered` went from 6 to 13, with seven worse and none better, which has a chance of 0.008. With some twenty measures, a bar that low would fail one innocent change in ten or so.
Most nights that lost their margin stayed inside the guard, and a count throws them away. So results now say how much of each guard's allowance was used, and the mean of that is tested too. It is capped at twice the allowance, and must move by 0.05.

| Planted | Result |
|---|---|
| The ledger does not charge the minutes between two restart slots (`no-span-charge` in `verify/planted`) | Fails. Each of the set's first four nights breaks `overbooked_minutes`, so the rest were not played |
| `risk.Errors.Margin` returns 0 | Fails. The allowance of `delivered` that is used rises from 0.16 to 0.34, with 30 nights worse and none better: a chance of 1e-9. `kept_kw` *rises* 3%, so that figure alone would have rewarded it |
| Nothing, in 100 made-up pairs of 80 nights | Three fail |
| Twice the failures of one guard, or 3% less kW, in the same | All 100 fail |
| Nothing, but an hour of real changes to the ledger, the permit and the planner | Passes, on the 74 nights that were drawn alike. The allowance of `overshoot` moved by 0.012 with a chance of 0.0033, which is why small moves are tolerated |

I chose the graded measure after seeing that planted run, so its figure flatters the rule a little. The made-up pairs are independent of it.

## The named scenarios

These cannot be rates over fresh seeds: all of `scenarios/` already takes over two core-hours on one seed each.

| Option | Verdict |
|---|---|
| Four seeds each | Four times the cost |
| On a failure, try more seeds and take a vote | Cheap, but it has no memory. A scenario that fails two seeds in five still trips one change in seven, and a gross failure counts as one vote |
| **Pair each figure with a record of the same seeds. Play more deals only in doubt, and judge their mean** | Chosen. It costs nothing when all is well |

The record is made on a deal that is never tested. A figure may pass its limit only by three standard errors of luck beyond its record, so a scenario that is well inside a guard is held to the guard as before. One that sits at its limit has more room than it had. Against that, all the scenarios together now fail a drift of a tenth of an allowance, which none saw alone.

Luck was measured as the spread between two deals of the same seed:

| Share of the allowance | Pairs | Measured | Taken |
|---|---|---|---|
| `added_overload` | 6 | 0.44 to 0.52 | 0.5 |
| `feeder_rebound` | 13 | 0.09 to 0.27 | 0.2 |
| `reported` | 21 | 0.03 to 0.11 | 0.07 |
| `overshoot` | 12 | 0.02 to 0.06 | 0.05 |
| `recovery` | 23 | 0.01 to 0.03 | 0.04 |
| `debt` | 20 | 0.01 to 0.03 | 0.04 |
| `delivered` | 3 | 0.01 to 0.23 | 0.1 |

The two figures are of the small tests and of eight named scenarios. The other guards had too few pairs near their limits, and theirs are guesses.
Between two builds, drawn nights near a limit spread somewhat more: 0.6, 0.27, 0.10, 0.07, 0.15, 0.06 and 0.25, in the same order. So a large change may need a new record.

I first moved every open bug's test to the seeds 1 to 4. Two bugs then vanished: a derating left those cuts 1.8% short, and coarse inverters not at all. On their old seeds both show on any deal, at 9% and 13%. They belong to those fleets and not to luck, so they keep them.
