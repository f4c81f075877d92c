# Steering a cut

An ask of 0.4 kW a home gave 0.94 (`cold-week`'s homes, 1,280 of them, four hours). Half of the drawn nights failed `overshoot`. A cut was only ever deepened, and we took the cause to be the promise's margin. That was a third of it.

## Where the surplus came from

We printed, for each round, what it aimed at, what its new plans should give, and what each kind of device then drew. Figures are kW a home.

| Cause | Evidence | What was done |
|---|---|---|
| The margin | A partition of 540 homes aimed at 0.58 for 0.4. At 5,200 homes it is 7 to 22% | It stays in the plans, since any may be the last. Steering hands it back |
| A turn is not used evenly | Baseboards had turns for 1.6 and drew 1.2. Each heats flat out until it has had enough, so night 5021 went 0.82, 0.63, 0.84, 0.71, 0.61, 0.85 in steps of five minutes | Steering follows each device by the minute |
| Replanning loses the nearest turns | A wave has no room for a new turn until a neighbour has given up its old one. Plans that should have given 0.58 were found giving 0.6 to 1.1 | A routine round leaves the next six minutes alone |
| A battery ran its home's heater, whatever the ask | In night 1015, with 85% batteries, even the ideal gave 1.0 and then 1.9, for an aim of 0.58. Every bid had won. None could take the heater off the battery | That bid now exists, and comes last. The ideal gives 0.6 to 0.75 |
| Too many were enlisted | The share to enlist was worked out as if all gave alike, but tanks and cars are asked first and give most. It took 3.4 times the ask where twice was meant | The share is corrected once |
| Homes that have only just been held have little to take back | The first quarter hour of the ideal was 0.8 to 1.1 | Steering gives partial turns. With links lost it remains |

## Options

| Option | Verdict |
|---|---|
| Let the make-up go negative, and plan again | Not built. The traces show that the error lies within a step, which no aim can reach. And each change is a whole round that replaces a third of the plans |
| Bids for turns that would be used only in part, for tanks and baseboards | Built and removed. A tank's first turn fills it right up, which the steps do not model. The first five minutes gave 0.04, and the next 0.89 |
| Trim single plans, for the next ten minutes only | Chosen. It needs no new log entry, leaves the margin in every later minute, and serves a moving target too |

## Getting the trims right

The first version already took four nights of 5,200 homes from 0.06 to 0.19 over 115% of the ask, to at most 0.054. But it rang: 0.59, 0.38, 0.62, 0.45, 0.53, 0.70.

- **It served later minutes at the cost of the first.** Each minute counted 0.6 of the one before. Later ones can be trimmed later, so it is now 0.2.
- **It simulated free thermostats by the minute,** and foresaw -0.32 before any cut. They now count at their mean, and the report shows their swings.
- **The make-up fought it.** Two minutes that were 1% short doubled the ask. A make-up now deepens only the plans, not what is steered to, and waits for a gap that has lasted.
- **So did the lean.** Reacting to each balance, it swung by 29% after one bad start. It now goes by the part of a gap that has been there for five minutes.

Then the minute-by-minute model, on the hardest fleet: baseboards in light air, tanks and cars. Each row is one run of 2,560 homes for 90 minutes, so small differences are luck.

| | A partition's error in a minute | The event's scatter over five minutes | Trims |
|---|---|---|---|
| The planner's stores as they are | 0.142 | 0.099 | 3,000 |
| A tank fills by its usual room in each turn | 0.171 | 0.152 | 4,000 |
| Half of a turn's first minute is lost | 0.137 | 0.080 | 3,900 |
| That, and a tank takes what its report says that it lacks | 0.112 | 0.086 | 3,800 |
| That, and one that draws nothing in a turn has had enough | 0.110 | 0.081 | 3,900 |
| That, and fewer are enlisted (chosen) | 0.104 | 0.071 | 3,900 |
| Three quarters of the first minute lost | 0.111 | 0.068 | 5,700 |
| Learning 0.7 of each surprise, and not 0.4 (0.5 was chosen) | 0.100 | 0.075 | 4,100 |

## What to steer to

The guards allow from 90% of the promise to 115% of the ask and 0.07 kW. We first steered to between 103% of the promise and 106% of the ask. The worst quarter hours of three nights were then 93 to 98% of their promises, which passes the guard and breaks the promise. The figures are now 105% and 109%, with 1.5 kW times the root of the homes for chance.

**Steering is only as true as the report.** In night 1015's second cut the report said 0.88 throughout, and homes gave 0.78 of a promise of 0.8. Before steering, the surplus hid that. Each partition therefore steers by its report as the holdout corrects it.

## Cost

In a cut of 3,000 homes, trims and their snapshots take about 9% of a simulation's processor time. A partition looks at its plans only when its last look, or the report, shows a gap coming, and at least every four minutes.

We feared that trims would flood devices with plans. With an early version, three nights had 104, 70 and 23 for each device by the end of their second cuts. Unsteered, they had 113, 55 and 26 by the end of recovery. Night 1015 then lost most of its trims to the bid that batteries lacked.

## Bugs that we made

A shed transformer has a planner of its own, which was also given the feedback of the cut around it. It handed that cut's surplus back on the one transformer that it could move, and the shed gave 1.55 of its 2.73. `TestSteeringGivesNothingBackOnAShedTransformer` covers it.

Making the lean wait for five minutes also went too far. When 40% of one feeder's homes overrode, the cut stayed at 0.55 to 0.61 of its 0.7 for 18 minutes, where the old make-up had kept the promise. A shortfall of a tenth is now answered after one minute, one and a half times over. On three seeds the worst five minutes are 0.57 to 0.65, and `delivered` passes.

That in turn took every dip of the baseboard fleet for an emergency. The lean jumped to 30% five times in one cut, and five seeds of five failed `overshoot`. So it now also needs the partitions to say that their trims are stuck 8% short.
