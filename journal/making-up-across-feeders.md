# Making up across feeders

## The problem

A section makes up for its own lost homes, and knows nothing of the others. With 35% of one feeder in two overriding, an event delivered 72% of its promise while the larger feeder gave little more than half of what it could.
[Raises](admission.md) mend that at the call, but not afterwards.

## Options

1. **Always cut deeper than asked.** Every home pays on every night for a rare fault. Not built.
2. **Revise the order through the log.** It would be durable, but needs a new command, and so a new format, for something that only steers planners. Not built.
3. **Have planners predict their shortfall.** It is quicker by a minute, but a planner does not see a power cut, in which the no-event load vanishes too. Not built.
4. **Compare the measured reduction with the promise,** and ask an extra of each home as soft state. One loop covers every cause. An older server refuses the query, and is left out of the sum.

Three seeds each, least share of the promise delivered:

| | Before | One change every five minutes | And sooner if the shortfall grows (9c7e04d) |
|---|---|---|---|
| 35% of the smaller feeder overrides in five minutes | 77% | 90% | 97% |
| A quarter of the homes lose power for 40 minutes | 84% | 95% | 96% |
| Every battery of one feeder goes to full reserve | 93% | 109% | 109% |

With the first of these, textbook, morning and a small ask got no make-up on any seed. rough-night got a false one on each: a new owner under-reports the minutes before it took over. It now stays out of the sum for four minutes.

## Storm reserves

Where the ask is scaled down no section has room, and a storm reserve still failed. I took that for physics, but the heaters could have covered it. The planner simply did not look until its next round, up to ten minutes later.
A raised reserve now counts as an override does (e7f0466). With 80% of homes keeping 90% on a feeder full of batteries, four seeds went from 71% delivered at worst to 100%.

## What cannot be made up

A home that overrides turns from giving about 1.3 kW to taking about 1.7 more than normal, and its battery refills at 5 kW. With every other device off, an event that has lost a share *s* of its homes gives about 1.3 - 3*s* kW a home, less its silent devices.

| Wave, on top of the usual overrides | Admitted | Firm | Least share delivered |
|---|---|---|---|
| 10% | 0.78 | 0.84 | 108% |
| 15%, four seeds | 0.83 to 0.86 | 0.62 to 0.79 | 78% to 95% |
| 25%, three seeds | 0.8 | 0.39 | 44% |

This is also why the admitted figure stays well below the firm one on northmere, 0.89 against 1.14. At a first event the promise allows for 6% of homes overriding each hour where 4% do, and for silent devices never returning.
By the sum above those are worth about 0.15 and 0.07 kW. Closing the gap would add no firm kW, and would break the promise at a wave of 10%.

With no notice at all, the first three minutes are lost while plans travel, and 87 to 90% is delivered. Scaling the promise by that cured it, but also scaled down calls with two minutes' notice that were being delivered in full, so it was dropped.
