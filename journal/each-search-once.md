# Each search once

## The problem

A call to 600,000 homes at -21 °C took 5.5 s to answer and 12 to arm, and one to six million protected devices 81 and 557. Processors bind both, so the question was which simulations can go.
I printed every simulation of every section, with its device-steps for each home. A whole one has 75 in `speed-cold`, and 200 in `six-million`.

| Device-steps a home, in a large section | `speed-cold` | `deep-cold`, learned models | `six-million` |
|---|---|---|---|
| The search on a sample | 20 | 25 | 55 |
| Its correction on every home | 57 | 57 | 150 to 460 |
| First plans, again while homes are chilled | 75 to 150 | 220 to 300 | 205 |
| The booked plans, through the cut | 15 | 15 | 40 |
| The second round: its search; the rest | 85; 150 | 85; 150 | 220 to 700; 410 |
| An expectation | 73 | | 230 |

A section with a transformer in the holdout had no sample at all, since its sites' scopes differed. At a scale of 0.006 that was nearly every section.

## What each change gained

Offers for all there is, at a scale of 0.025, or 0.006 for `six-million`. Times are processor time on a crowded machine, and vary by a tenth or more. Steps do not vary. Watts are means over cuts of 180, 110 and 235 minutes.

| Change | By itself | Admitted, W a home |
|---|---|---|
| A draft keeps each account's charge and what its tried plan adds; trades go by steps and not by minutes; scoped bids are sorted by counting | `six-million` 1,030 to 760 µs a home. `speed-cold` 120 to 119 | The same checksums |
| A sample leaves out a holdout's transformers | `six-million` 760 to 490 µs | 2,346 and 2,288 to 2,351 and 2,290 |
| A sample three times as wide corrects an offer's depth, in place of every home | Steps: `speed-cold` 256 to 223, `deep-cold` 369 to 338, `real-homes-cold` 582 to 552 | 756 to 757; 722 to 733; 550 to 545. On a later planner, 728 to 719 and 695 to 695 |
| First plans are given up two hours after the cut, if too many homes are chilled by then | 223 to 175; 338 to 220; 552 to 382 | The same within 1 |
| The second round keeps an offer's depth, if that was all there is and nothing that it rests on has changed | Its search is left with one pass through the cut: 85 to 16 steps, or 220 and more to 40 | See the nights below |
| An expectation is sized on the wider sample | `six-million` 230 to 100 steps | It is only shown |
| Held neighbours are skipped when a leaver's rhythm is weighed | 3% of `six-million`'s offer | The same checksums |
| All of them | `speed-cold` 120 to 86 µs, `six-million` 1,030 to 385 | |

**What it costs:** one section's depth now has its wider sample's error, until it is next sized. On 1,280 homes, three kept depths were 5.4% under a fresh search's, the same, and 1.7% over.
In the first, the sample's strain was 1.09 where every home's was 1.00, and the power law's least exponent made much of that. The tests therefore compare sums over several cuts.

[Joiners](late-joiners.md#two-turns-and-under-protection) have their own entry. Small events have no samples, so only the joiners' changes bear on them.

| Whole nights, before and after | Admitted | Firm | Added overloads | Guards failed |
|---|---|---|---|---|
| `deep-cold` at 0.02, seeds 8401 and 8402 | 0.686, 0.678; 0.687, 0.685 | 0.718, 0.695; 0.713, 0.694 | 0, 1; 0, 1 | None |
| `six-million` at 0.001, all night, seeds 8401 to 8403 | The same | 2.21, 2.22, 2.29; 2.22, 2.20, 2.27 | None | `reported` and `feeder_rebound` in all six. **Afterwards `debt` too, on one:** batteries owed 5.7% in place of 3.8 |
| Five drawn nights of 5,200 homes | The same | Within 0.01 | One more, on one | One fewer |

## At full size

600,000 homes in `speed-cold`, with its lossy links, and servers and gateways on 20 cores of an idle machine. The builds took turns. The later one has every other change of its time too, and those lowered what is admitted by 5%, with samples or without.

| Seconds, three runs each | 5446114d | 1567dca9 | Target | Limit |
|---|---|---|---|---|
| Call to answer | 5.5, 4.5, 6.0 | 4.4, 4.7, 4.0 | 2.5, missed | 1.7 |
| First plans armed, p99 | | 4.3, 4.7, 4.2 | 3.5, missed | 2.2 |
| All armed, p99 | 11.9, 10.7, 12.0 | 6.7, 7.1, 6.6 | 9 | |
| A second call, 40 s after the first is cancelled; in the later build, beside two emergency cuts | 5.8, 4.5, 5.2 | 5.8, 5.6, 4.9 | | |
| Those cuts, answered | | 0.07 to 0.25 | | |
| The slower of them, in force | | 4.3, 4.0, 3.2 | 1.5, missed | |
| A preview of 170 minutes; of 110 | 5.7, 5.1, 5.3; 3.2, 2.6, 3.4 | 2.8, 2.5, 2.6; 2.3, 2.5, 2.3 | | |

The limit is one pass for every home, described and fitted, at 33 µs, and 21 µs for booking it, on 20 cores. Sending adds 17 µs.

**What binds the answer** is that one pass, and what surrounds a call. Of an offer's time, first plans are now 41%, the searches 28%, describing devices 8%, the snapshot 5% and fitting 4%.
With no search at all, a preview's 2.6 s would be 1.9. A call takes 1.7 s more than a preview, for booking, and for whatever a first call pays that a later preview does not. Those were not told apart.
So 2.5 s needs cheaper rules for a device-step, or more cores, which [workers](../docs/workers.md) give.

**An emergency cut is answered at once, and then waits.** Both were in force at about the time that the call beside them was answered. Their plans or the answers to them queue somewhere behind the call's work. That was not traced, and is the next thing to do.
Beside an event in force, one also simulates its whole feeder for 400 steps a home, or 0.3 s, to move 20 homes. Three of those passes give the same strain to the last digit.

## Estimates

A preview must make every plan, since [what was shown is what is booked](what-was-shown-is-what-is-booked.md). So a quick answer is another request, labelled, which leaves nothing for a call to rely on.

| Estimate against preview, means of three lengths | `speed-cold` | `deep-cold` | `real-homes-cold` | `six-million` | Steps a home, `speed-cold` |
|---|---|---|---|---|---|
| What the sample's search gives, as a sounding has it | -6.3% | +0.1% | **+26%** | -1.3% | 33 |
| **The sample's whole offer,** with chilled homes left out and plans fitted | -4.0% | +1.2% | -3.4% | -1.6% | 46 |

Those fleets have about eight sections. With 600,000 homes, six estimates were from 0.3 to 2.0% under their previews.
They took 2.2 to 2.9 s there, which was no quicker. I had let them wait, as a preview does, up to 2 s for the answers to a cancel, and among so many links some are always slow. They no longer wait.
At 591f8d0f six took 0.8 to 1.1 s at rest, where a preview took 2.0 to 2.9, and three of them were 1.1 to 2.0% under it. **The target of 0.3 s is missed.** From 12 s after a fleet-wide cancel they took 1.6 to 2.7 s, probably behind its planning, which outranks them.
In those three runs a call 25 s after the start was answered in 6.1, 4.7 and 4.8 s, admitted 0.67 kW a home, and armed in 7.7, 6.8 and 6.9. The planner had changed again by then, and no older build ran beside it.

An estimate costs a third of a preview. Over a third of that is forecasting and describing homes that are not in the sample, whose sums the feeder's ceiling needs.
To reach 0.3 s it must skip whole sections. They differ by about 22% in kW a home, so that needs each one's last figure to scale by. It was not built.

## What failed, or was left

| Tried | Outcome |
|---|---|
| No correction of the first sample | 22 steps fewer, and 1.3 and 1.1% less in `speed-cold` and `deep-cold`. Sections' depths are then out by 4%. Dropped |
| A wider sample of a third, whatever the section's size | One section of 1,280 homes got 3.9% less. It is now three times the first sample, so half of such a section |
| Leaving out two thirds of the chilled homes in a pass, or all | 5 to 9% fewer steps beside giving up early. All of them cost 3.4% in `real-homes-cold`. Dropped |
| Searching again if the kept depth's own verdict is alarming | It was alarming where the search found the same depth, so the round cost more than before. The owner now compares limits, forecasts and silence |
| Giving the kept depth to the next whole round | Under protection that was often the protector's, and half of the sections searched again |
| Ending a try of a plan at its first full minute, without working out the rest of its day | 2.15 core-seconds against 2.04. Dropped |
| A build guided by the offers' profile | 6 to 8% in three pairs side by side. Every build of the program would compile all packages again. Dropped |
| A sizing kept in the background | Not built. A trial had lost 3 to 7% with real homes, and it could save no more than the 28% above |
| A longer sounding for large fleets | I suspected that sections were planned twice once it ran out. With planning slowed 14 times, six of seven reused their offers. Left as it is |

In `six-million`, fitting is now 29% of an offer, and the joiners cost a third of one. Sections too small or too coarse for a sample have an eighth of the homes, and take about a quarter of the steps.
