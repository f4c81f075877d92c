# Protection

## The problem

On a usual evening about a fifth of northmere's transformers pass their limits, mostly because thermostats happen to run together. An event was the only tool, and took far more than was needed.
When power returns it is worse: every cold home starts at once, with no clock and no link.

Figures are time over the limit, as a percentage of the same run with no protection. Those for a single change are of one or two seeds at about 3,000 homes. [The manual](../docs/performance.md#protection) has fresh seeds.

## Turns

| Question | Tried | Result |
|---|---|---|
| Which steps to give up, when a night does not fit | The tightest of the whole night, by bisection | 7.8% on a usual evening. It gave up steps that had chilled nobody |
| | The tightest before each step in which homes are too cold | 0%. Chosen |
| The last margin before giving up | 1.4 standard deviations; 0.7 | With cars 15.9%; 9.3%. In deep cold 14.2%; 12.6% |
| How many homes may be cold | 8% of each street | 6.1% were, with cars, which fails the guard |
| | 5.5% of the section, of which a strained street may use more | Chosen. 7% gained under a point over three nights, with 4.1 and 4.5% cold |
| A street that is cold already | Let it grow colder with each plan | 5.7 to 8.5% were cold. The allowance is now against no plan |
| Ending | Free each home when the peak is over | Thermostats came back in step, and overloaded hours later |
| | Keep each near the top of its swing, and free them over one cycle | Chosen |
| Heat pumps near their strips | Hold them; let them go | Over two nights 22.8 and 28.7%; 20.7 and 26.3% |
| Batteries | Refill in any room that is left | 25.1% to 23.0% |

## Quarter-hours that are given up

"Tight" is 50 streets of electric heat on a usual evening, and "cold" 40 usual streets for 36 hours of deep cold. All but the last row were measured while [sound meters were still being doubted](bugs/turns_get_sound_meters_doubted.md), which turned out to be nearly all of the first figure.

| Change | Tight, seed 1 | Cold, seed 1 | Kept |
|---|---|---|---|
| None | 3.1% | 24.2% | |
| A device that falls back on an old turn in a given-up step goes free there instead | 3.9% | 23.8% | Yes. That turn had kept all its neighbours at no heat, and `protect` went from 2.8 to 1.7% on the seed that showed it |
| With that, steps are given up in runs | 5.2% | 24.1% | |
| With that, batteries refill in them | 3.9% | 22.7% | Only up to the peak of the mean. Up to the usual peak it added overload |
| With both, as late as possible | 4.1% | 25.4% | |
| With both, up to 1.4 standard deviations and not 1 | 4.1% | 21.1%, and added overload | |
| With both, strained streets share all the cold that the others leave | 3.7% | 21.0%, with 3.8% of homes cold and not 2.8. Nothing on seed 2 | |
| Freed homes count in full, and not at the chance that they are on | | 23.4% became 23.7% | Yes. Added overload went from two runs in four to none |

## Cost

For a device in the first hour of an order, with `six-million`'s homes: 115 µs of planning, 31 of copying under the lock, 9 to apply on each replica, and 220 bytes of log.
One device that was heard from late used to give its whole street new pickups. Keeping it a place took the plans for each device from 3.0 to 1.7, and the log from 330 bytes.

A server's memory had seemed to grow all week. Its live heap is flat. The rest falls back on the tenth day, as Pebble's table of 32 MB would when it is flushed; with 120 homes it takes that long to fill.

## Wrong guesses

- A run stuck at 7.9% looked like the planner's fault. The intake had doubted a sound meter, because homes that swap turns change their own draw and not the meter's.
- A wider margin under the usual peak took off a point, and added overloads and rebound elsewhere.
- Storing heat for longer, and favouring weak heaters more, gained nothing.
- Looking again at every reading over the limit nearly doubled the work in deep cold, where most of those were expected.

[Three nights of deep cold](three-nights.md) have an entry of their own.

## Pickup

The no-clock rule could not serve: it ends when a device learns the time, never starts in one that keeps its clock, and ends with its plan. So a pickup is a schedule of its own, which outlives the plan.

| Homes leave by themselves between minutes, with every server lost | Time over the limit | Recovery, minutes |
|---|---|---|
| 180 and 420 | 2.7% | 412 or more, which fails |
| 180 and 300 | 18.2% | 336 |
| 120 and 270 | 14.4% | 303 |
| 90 and 300 | 6.3% | 314 |
| 60 and 330 | 1.5 and 3.5% | 348 and 355 |

The spread matters more than the start, since each home that leaves runs flat out for an hour or more. It is 75 to 315.

| Most that a turn gives, of the home's need | 0.85 | 1.0 | 1.15 | 1.3 | 1.8 |
|---|---|---|---|---|---|
| Excess pickup in rotating outages | -9% | 6% | 22% | 37% | 46% |

It is 1.1, so that homes do warm. On a tight street the plans that took over at first gave the limit up at once, to keep pace with homes that would have run flat out. They now have five hours.

At first the ledger did not charge pickups. [It does now](charging-pickups.md).

## Smaller rules

- Room that is left after the neediest homes goes to warm ones, which covers for errors in their models, as long as the load stays under the peak of its mean.
- Until its plan ends, a thermostat is kept near the top of its deadband, so that neighbours do not come back in step.
- When plans have gone bad, new ones are tried about once an hour at most. A change that does not fit beside the old plans goes in waves.
- A new owner carries on from the orders and the ledgers.

An order is in `internal/model/protection`, and one transformer's turns in `internal/decide/planner/protect`. The planner's `protector.go` decides when to look, and books the waves.
