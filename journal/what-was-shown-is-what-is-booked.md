# What was shown is what is booked

## The problem

In the console, an extension was confirmed at 0.109 MW and booked at 0.039, and its dialog gave from 0 to 0.155 within 75 seconds. Moving a peak by an hour took it from 0.36 MW to 0.13, though asking for 0.33 got all. A series that was scaled down could not be confirmed.
Four statements should hold: a confirmation gets 99% of its figure or changes nothing; dry runs agree; asking for more never gets less; and a peak that is moved or called again gets what a fresh series would.

`TestWhatWasShownIsWhatIsBooked` and its neighbours in internal/verify/sim/virtual put an operator before drawn fleets of 150 to 600 homes, three times in four beside another event.
The work was done on seeds 1 to 40. These are seeds 1001 to 1040, with ten dry runs over 75 seconds.

| Cases in which | Calls | Extensions | Amendments | Series |
|---|---|---|---|---|
| Dry runs agree within 2%, before | 33 of 40 | 31 of 40 | 29 of 38 | 31 of 40 |
| after | 40 | 39 | 37 | 38 |
| A confirmation is taken, before | 37 of 39 | 32 of 39 | 36 of 38 | 37 of 40 |
| after | 39 | 39 | 38 | 40 |
| What is booked has 99% of its figure, before | all | all | all but 1 | all |
| after | all | all | all | all |
| Seven rising asks never get less, before | 40 of 40 | | 38 of 38 | 30 of 40 |
| after | 40 | | 38 | 37 |

A series' asks all rise together, and it is judged by its total. With fifty dry runs, on seeds 3001 to 3012, they agreed in 45 of 48 cases, and 46 of 47 confirmations were taken.
Later, on seeds 4001 to 4012, they agreed in 47 of 48. All 48 confirmations were taken and had their figures, and rising asks never got less in 36 of 36.

| A series' first peak, of 38 | Gets nine tenths | Mean share |
|---|---|---|
| Moved, before | 19 | 73% |
| after | 32 | 93% |
| Cancelled and called again, before | 20 | 71% |
| after | 29 | 83% |

The rest of that is [an open bug](bugs/peak_called_again_can_get_less.md).

On 24 drawn nights of 400 homes, the kW kept went from 0.713 to 0.742 with series and amendments, from 0.324 to 0.332 with overlaps and extensions, and from 1.004 to 1.003 under protection. One more night failed a guard, `debt`. None of that is beyond chance.

## What the traces showed

| Symptom | Cause | Change |
|---|---|---|
| A section gave all or nothing, at random | A cut lowered another promise if that fell by 0.6%. The same promise was kept at 0.938 beside the whole cut, 0.923 beside half, 0.950 beside an eighth and 0.96 to 0.99 beside none | Only a loss beyond chance counts: half the section's swing, and at most 5% |
| An extension dipped by 30% for a few seconds | Devices with a plan on its way counted as immovable, so each wave of another event took them out | They count wherever no plans are booked from the round |
| An extension gave from 87 to 119 kW within a minute | The search for the depth ends wherever thermostats' phases put it | A capacity stands |
| 0.33 got all, and 0.36 a third | What the old event had was tried only up to the ask, and else a coarse search decided | An amendment is raised towards what it had, as far as that is no worse than leaving it. The ask has no part in that |
| A first peak got nothing once the second was booked | Homes were cold in the two hours before the second, at any depth of the first, since they were held for the second | That does not count against the first, which must instead pass the guards alone |
| An ask just over the capacity got more than a huge one | A raise lifted a peak's ask and not its peer's, and each ask probed the peer at other depths | Peers' asks are raised too, and one line through two probes serves every ask |
| An extension's dry run and booking differed | The dry run counted what other events owed, and the booking what they were promised | One function makes both |

## Making a figure hold still

**A steadier search** was tried before, by keeping the last depth while its strain was near the bound. It covered only the depth, and is deleted.

**Remembering the answer alone** would hide a real loss for as long as the memory lasted.

**A capacity that stands** was chosen. Any draw of a noisy search is as true as the next, and the first would have stood as a promise if it had been booked. So a section keeps it for 15 minutes, with how it was aimed, unless something that it rests on changes.
Each later question simulates that aim once, with no search, and keeps the figure if it is within the margin for error. It keeps the first draw and not the best, so it is not biased. A capacity of nothing never stands.

The band began as a third of the margin. Dry runs of 69 in 79 cases then agreed, and most of the others had left the band by a few percent. Calls at short notice may spend only half of the margin, since their first plans must keep the promise by themselves.
I took the extensions' dips for more of the same noise, and widened the band, which did nothing for them. My first cure for the real cause did nothing either, since it missed the round of first plans that an extension makes and throws away.

## Carrying the figure

A call or an amendment is reserved and then decided, so it can be refused with nothing changed. An extension is committed first.

| Option for an extension | Outcome |
|---|---|
| Plan it, and shorten it again if it falls short | Not built. Homes and residents would hear of both changes |
| Reserve it as a call is | Not built. Its plans move in waves, and a reservation cannot be built upon |
| Try it, and put each section's offer in the order | Chosen. The entry is refused if any event has changed since the trial, which is then repeated. It survives a new owner |

A series is tried whole before any peak is called. A later peak can still fall short beside the first's real plans, as 1 in 76 did, and is then refused by itself.
Cancelling the others would be tidier. But the next dry run would show the same figure, and the series could never be confirmed.

## A peak that is called ahead of a promise

A series sizes its first peak with no regard to the second. A peak that is moved or called again is simulated together with it. I took that for an unfair test, and set out to make the order of the calls not matter.

Two other causes showed first. [Timed holds](bugs/moved_cut_keeps_old_timed_holds.md) could not move. And the test's operator begins ten minutes after the fleet's first reports, so that the second call falls in [a dip](bugs/young_fleets_offer_dips.md): in six of eight seeds that failed, a fresh series got less then too. The rows below begin after 40 minutes, with `-desk-after 40`.

| Option | Moved, and called again, on seeds 1001 to 1040 | On 2001 to 2040 |
|---|---|---|
| Simulate the cuts together. It is what ships | 30 and 30 of 39 | 38 and 34 of 40 |
| Give it what it would get first, as far as each later promise would be made again on top | 33 and 34 | 37 and 34. First plans must serve both cuts, and sometimes gave less than the joint figure |
| The better of those two | Not run | 37 and 36 |
| That, but only as far as the cuts together strain no guard | 33 and 34 | Not run |

To see what homes did, 16 calm nights with a series, from seed 31000, had their second peak called first at 0.7 kW a home, and then their first at all there is. The third option admitted much more on three:

| Night | Together | In turn | In turn, with no strain |
|---|---|---|---|
| 31001 | 0.11 | 1.07 | 1.07. At 0.3 of its size, it admits 0.72 for 0.20 and gives 0.75. The second peak gives 0.68 for 0.65, and no guard fails |
| 31002 | Nothing. Added overload on 2 transformers | 0.17, and on 6 | 0.08 |
| 31004 | 0.25. The feeder reaches 99.8% of its peak | 0.53, and 110% | 0.26 |

So my premise was half wrong. On night 31004 the joint simulation is right, and the same calls [in the order of their cuts](bugs/two_calls_in_order_make_a_peak.md) make the peak too. What a fresh series gets is not always safe to give.

The last option keeps night 31001's gain and declines that peak. It is `experiments/inturn/in-turn.patch`, which applies to 214ed39d. It does not ship: only one small night shows what homes do under it, and it makes up to six more searches for such a call. The full night 31001, under the third option, was also stopped after eight minutes of processor time, and no cause was found for that.
