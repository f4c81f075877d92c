# Deadlines, and homes that were left behind

## The problem

Three kinds of run ended badly, though none broke a promise. With no history, a 20-minute cut held some homes for over 12 hours. Behind a derated transformer,
a few homes sat at their floor all night. And with every link lost after arming, recovery took over six hours. We found the causes by printing each held device, hour by hour.

## A deadline

Nothing bounded a hold but 18 hours. As homes left, the few that remained were all that the auction could use to keep the feeder's ceiling, so they grew colder than the cut had made them.
On small transformers a battery's turn never fitted beside the margin for free thermostats.

| 20 minutes, no history or meters, 120 transformers | Last plan ends, minutes after | Outcome |
|---|---|---|
| Before | over 760 | `recovery` failed on three seeds of five |
| The old forced release, brought forward | over 760 | It freed homes after the next step, and each replan put that off |
| And everyone freed as the deadline's step begins | 343 | Two transformers overloaded on one seed, as the rest left together |
| A quota of held homes that falls with the time alone | 348 | Chosen. No guard failed on five seeds. |

Most of a debt must now find room before the deadline. That costs nothing from an hour up. On grids at 1.0 times nameplate it costs 4 to 9% of a cut of 20 or 30 minutes.

## Behind a derated transformer

| Fault | Change |
|---|---|
| Free thermostats that were on counted in full, and those that were off at their mean, so the present step never had room | The greater of the present and the lasting load |
| Relief stopped once the held homes owed little, but no turn fitted beside the free ones' margin | From 4½ hours after the cut, that margin counts, and less is kept below the peak |
| One home with strips blocked all behind it, furnaces included | It is passed over |

Both easings were first applied sooner, and both did harm. By the due time, which overlapping events bring forward, rough-night failed `recovery` on 14 seeds of 100.
From the end of the cut, the margin gave 3 added overloads of 360 after one-hour cuts, against none before and one now.
With half of a street derated, batteries now end within 5% where they were 13% low, but recovery still takes about 460 minutes.

### The easing overloaded the whole fleet

Small runs had passed. At full size, northmere's seed 814 went from 11 added overloads to 27, and three other seeds gave 41, 24 and 30, against a target of 30.
I first blamed the shorter room for overrides, below. Restoring it for all but first plans gave 24, and stays. Counts so small hide a cause, so a patched judge also printed near misses and their hour.
All the new ones came four to eight hours after the cut, which is when the easing begins.

These are northmere's three hardest kinds of feeder alone, 12,500 transformers, on seed 814. The last column is the test with half a street derated.

| Relief is eased | Overloaded | Within 4% of it | The derated street |
|---|---|---|---|
| Release 4558ad1 | 14 | 93 | Stranded |
| Everywhere | 25 | 141 | Recovers |
| Nowhere, and first plans hold every home from the start | 15 | 99 | Stranded |
| Where the no-event peak is well over the limit | 20 | 129 | Stranded |
| Where the present normal load is within 1.5 swings of the limit | 23 | 122 | Recovers |
| Within one swing | 15 | 100 | Homes recover; batteries end 9.5% low |
| The same, and everywhere for batteries | 16 | 109 | Batteries fill; homes are stranded |
| Where much is still owed | 23 | 136 | Recovers |

No threshold on the load or the debt served both. What sets the derated street apart is its history: its debt was sized for a limit that is gone. So relief is eased within one swing, or where the limit has been lowered.
At full size that gave 18 on seed 814, 21 on the seed that had given 41, and 21 and 23 on fresh ones. That is still above the release, whose four runs gave 11 to 18, and the rest was not traced.
Only the owner remembers that. After a failover such a street falls back to the first condition, and can be stranded until the deadline as it was in the release. Storing it needs a new shard format.
An independent run of the derated street on 16 seeds found homes still cold after ten hours on 2, and on 4 with the servers restarted. With the easing everywhere and the shorter room for overrides, it was none.

## First plans alone

All the added overloads came four to six hours after the cut, while the first two hours ran below the no-event load. So first plans keep room for overrides for 2½ hours, not four,
at the likely rate, and more is kept for free thermostats. A home may also be held from later in the cut, where the ledger has no early turn for it.

| Links cut 15 s after the call, seeds 71 up | Longest recovery before | After | Runs over 360 minutes |
|---|---|---|---|
| textbook, asked for 0.7 | 394 | 362 | 6 of 6, then 1 |
| Asked for 1.5 | 404 | 381 | 6 of 6, then 5 |
| At 0.92 times nameplate | 492 | 461 | All |
| Typical homes at 1.0 times nameplate, three hours | never | never | All |

Sizing first plans for the feared rate of overrides took a further 15 minutes off the second row, but lowered what tight grids were promised. A standing reserve for past overrides left homes 0.2 °C in debt.
The last two rows need a promise of perhaps half the size, on every night, for the sake of one on which every link fails within the first minute. We kept the promise.

## Others

- Rough-night's seed 66 calls an event as a shard moves. The new owner sent plans to some 60 silent devices. It now goes by lapsed plans and saved models, and 97.6% are armed, not 94.7%.
- Houses with light air are replanned for a smaller gain. The worst share of cold homes late in recovery fell from 4.7% to 3.6%, over six seeds.
- When 35% of a feeder overrides, the load steps past the limit within three minutes and stays there. The overriding homes alone seem to account for it, and we changed nothing.
- A shallower start gave northmere 0.018 kW a home more, and eight smaller scenarios 0.010 less. It was dropped. Burlington is bound by room to repay, on 60 of 80 transformers and on the feeder.
