# A cheaper offer

**The aim was to halve it, and that is missed.** An offer takes 4 to 17% less processor time with all-electric homes, by the machine, and its plans are the same to the last digit. A raise takes a third fewer steps.

## The problem

An offer is the largest part of a call. At 806cb21f, with six million devices, one worker spent 77 core-seconds on the offers of its 250,000 homes: 41% on simulating first plans, 26% on fitting them to the ledger, and 16% on the search's later probes.
With 600,000 homes at -21 °C, all servers spent 68. The trace gave 135 for that call, since it counts the time for which a thread waits for a processor too.

| Device-steps a home, in virtual time | `speed-cold` | The same, beside links that are cut after a cancel | `six-million` |
|---|---|---|---|
| The search on samples | 33 | 70 | 87 |
| Searches on every home | 15 | 167 | 32 |
| First plans | 80 | 115 | 208 |
| The booked plans, through the cut | 16 | 20 | 40 |
| All, with flattening | 156 | 384 | 386 |

The first two columns are the same at b74b1ce9, so the fixes since then added no steps.

## The limit

Plans are made, checked and booked before anything is promised. So every home is read, described, simulated through the night, fitted and simulated through the cut. That is about 60% of the steps and three quarters of the time, **so no better search can halve an offer.** The step itself must get cheaper.

I took it to be bound by memory. A unit had 1,192 bytes, a step read 17 of its 19 cache lines twice, and the profile's hottest lines were first reads. That was mostly wrong.
On an idle machine with 28 of 32 cores at work, a step takes 355 ns in a sample or a small section, and 487 ns in a whole section of all-electric homes. In `speed-cold` it takes 296 and 299.
The rest is about thirty small rules for each device, with branches that depend on its state. No function has over 6% of the profile.

## What each change gained

Microseconds of processor time a home, over six previews of one fleet: `six-million` at a scale of 0.006, and `speed-cold` at 0.025.
The machine was crowded, and one build varies by a third from minute to minute. So the four builds ran at once on one core, and that was done on three cores. Sharing a core's cache flatters the first change.

| Build | `six-million` | `speed-cold` |
|---|---|---|
| 806cb21f | 339, 341, 332 | 106, 126, 98 |
| A unit's fields in the order in which steps need them, and a site's fetched in one tight loop | 290, 310, 301 | 87, 95, 87 |
| A draft tries a plan by walking that plan alone, and keeps each account's debt | 275, 298, 292 | 83, 83, 87 |
| Callers make the tests that nearly always fail, and four small functions inline | 269, 291, 282 | 76, 78, 82 |

On the idle machine, with 28 copies at once and the two builds in turn, all of them gained less:

| | Before | After |
|---|---|---|
| `six-million` | 410, 292, 294 | 318, 267, 282 |
| `speed-cold` | 89, 78, 67 | 73, 65, 68 |

Fetching was also switched on and off at random from step to step within one run, which removes the machine's noise.
With all-electric homes it took a step from 589 to 471 ns on the crowded machine, and from 487 to 468 on the idle one. In `speed-cold` it cost 8% there, 299 against 322.
So it now applies only above 4,000 units, where both tables had 2,000. `fallsInStep` also looks at the section's echo before its neighbours, which was not timed by itself.

The previews' checksums are the same in `speed-cold`, `deep-cold`, `real-homes-cold` and `six-million`. A trial build also compared every try of a plan with the old walk, through the ledger's tests and the short ones of the planner, the owner and `sim/virtual`.

## Raises

A raise needs a figure and no plans, but simulated the whole night. That was three quarters of its time in the large run. Only a count of chilled homes was read from those hours, and [nearly all of those show](each-search-once.md) two hours after the cut.
A section with a sample now stops there. Homes that are chilled only later no longer cause another pass, so the figure could differ. It did not in any of 142 sections' figures that were worked out both ways.

| Fresh seeds | Steps, against before |
|---|---|
| `deep-cold`, five | 0.59 to 0.66 |
| `real-homes` and `real-homes-cold`, two each | 0.64 to 0.72 |
| `six-million`, one | 0.59 |

That run's raise was also [planned twice](bugs/raise_planned_twice_for_one_takeover.md). The round that follows a raise still searches on every home, which was 22 of its 71 core-seconds on one worker.

## Why some calls take three times the work

- **After a cancel,** strain may hardly fall with the depth: from 1.6 to 1.2 as three quarters of it went, where many homes were out of touch. Both samples' searches then give up, and the section searches on every home, in five more passes. That is the table's second column, and 34 of the 109 core-seconds of such a call to 600,000 homes.
- **With a site lost,** four of eight sections in virtual time were planned again by their new owners, which made 205 steps for 156. [The earlier figure](the-call-at-the-freeze.md) of three times was of threads' time, on the servers that were left. I suppose that the rest of it was waiting for processors, and did not measure that.

## What failed, or was left

| Tried | Outcome |
|---|---|
| That search of five passes on the wider sample, in `experiments/planner/whole-search-on-a-sample.patch` for dc4682c0 | A quarter fewer steps for such a call, and 2.9, 0.8 and 2.3% less kW on three seeds. Dropped |
| Fetching only the series | It seemed to gain a quarter, which was the machine's noise. Switched within one run, it gained 4 to 11% in `six-million`, and at most 7% elsewhere |
| Fetching a few units ahead, among the rules | 402 to 443 ns, against 363 for the tight loop and 387 for none. A read that misses holds up all that follows it |
| The processor's prefetch instruction, in assembly | 515 ns, against 568 for the loop and 693 for none, on the crowded machine. That is 4% of an offer, for assembly on each kind of processor. Dropped |
| Huge pages for the heap | The kernel refused to collapse it, so nothing was learned |
| No wider sample where strain is steep | Not built. It would save 47 cheap steps, or 5%, and leave each section's depth with a larger error |

**What stands in the way** is 300 ns for each step of first plans, in a flat profile. Halving that needs fewer rules or fewer steps for each device, and either changes every plan.
