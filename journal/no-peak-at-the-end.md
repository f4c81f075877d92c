# No peak at the end of a plan

**If a whole round's new plans would pass the no-event peak, it simulates them again with the margins of the hours before that spent on repaying. Two errors of the simulation, which made or hid other peaks, are mended.**

## The problem

[The check after bookings](the-check-after-bookings.md) tripped on 10 of the 80 recorded nights. It was put down to waves: a mix of old and new plans, for a minute or two.

I printed, for each round, the load of the plans held, of the ideal, of the mix that was chosen and of what was booked. In six of the ten nights **the ideal itself had the peak**, with every wave delivered.
The simulation decides step by step. It kept 3 to 8% of the ceiling in hand all night, left tanks and walls owing, and then freed them all when plans had to end.
With links up nobody saw that, since the next round put the end off again.

## The peaks were real

Every link was cut for good, two to four minutes after a trip. Figures are percentages of the no-event peak, from one run each. Once the planner changes, the same minute has other plans.

| Run | The check said | Homes drew | They draw now |
|---|---|---|---|
| `plans-end-owing` | 109.1 | 109.3 | 100.4 |
| Night 12 | 112.0 | 106.8 | 100.0 |
| Night 31 | 110.5 | 107.7 | 101.4 |
| Night 69 | 133.7 | 119.2 | 102.0 |
| Night 70 | 107.7 | 116.6 | 106.3 |

## What each change gave

The figure is the highest that the check found around the trip.

| Change | On | Before | After |
|---|---|---|---|
| Haste, alone | `plans-end-owing`; nights 12, 31, 69, 30 | 109, 112, 113, 134, 107 | 103, 103, 105, 110, 106 |
| A tank's turn before a cut is read as topping it up | Night 69 | 110 | 103 |
| A thermostat that was taken at its mean stays so | Night 70 | 121 | 104.5 |
| The check blames bookings only for what the changed plans add, under the new ceiling | Night 9 | Tripped at 107.5 | The alarm alone |

The second and third were run together, on top of the first. They concern different devices and steps.

**Haste** is a share of all that a step keeps in hand, up to the ceiling's play. It tries 0.4, 0.7 and 1, starts from the last round's, and stops when the peak is gone or hardly falls.
The next hour keeps its margins unless the peak is within four, so with links up homes seldom follow a hastened step. The verdict is that of the first simulation, or the next round would take more leisure on the strength of it.
It costs one to four simulations, only in rounds that foresee a peak. Sizing and first plans do not use it, so no promise changes for it and no call takes longer.

**The phantom.** Freed thermostats' cycles are followed only after the last cut. Those that had been freed before a second cut were taken at their mean through it, and then all started afresh, as if just freed.
The planner saw 145% as that cut ended, and gave its coldest homes no turn for half an hour. They then reached their floors together, which was the real peak.

## Wrong guesses

- That waves were the cause. Pacing them by the feeder would have mended none of these five.
- That staggered ends were read as whole steps. The plans read back within a point of their ideal.
- That night 70 came from the mark at which a cold home outranks the ceiling, which tightens as a cut ends. The plans had few turns in that step, so the load could not be theirs.
- That night 69's remaining 110% came from plans that ran out of steps. The plans had the ideal's turns, and the check left out the heat that tanks took before the second cut. They then seemed to owe it eleven hours later.
- Reading every such turn as topping up. One that had begun was counted twice, and the check said 116% where homes drew at most 100.

## Dropped, or not built

| Option | Why not |
|---|---|
| Replace plans, rested or not, whenever the mix of old and new strays past the peak. Its band grows by 0.6% an hour, to 12% a day ahead | The five runs above are as good without it. With it, 300 identical homes drew 104 and 106% after a cancel in preheating, where they stay under 103. The figures under "They draw now" were taken with it |
| Spread what is owed over the room that is left, in one simulation | Much of what is owed cannot be repaid by more room on the feeder, as when heaters run flat out. It would spend margins for nothing, and on every night |
| Simulate each wave as fitted, and hold back transformers | A plan for orders that have changed cannot be held back, and those are the waves that trip. Refusing [did worse](the-check-after-bookings.md#options) |

## On other nights

Eight of the nights 21000 to 21039 had tripped, and had no part in finding these changes. Five no longer did. The check had blamed one more, 21007, for a ceiling that rests on a peak nine hours after the cut, where it looked eight. It now looks as far, and that night's first trip is gone. Only its first two hours were played again.
Other changes to the planner came in between, and the 32 nights that had not tripped were not played again, so this is no rate.

The alarm was also watched on three real servers, with 280 of 320 homes released late in a cut. It came in the next minute and foresaw 140%, homes drew 134%, and it ended by itself two hours later.

With every link lost for five hours, the check can be far out: on night 21007 it came to say 138%, and homes drew 101.6%. That raises the alarm, and blames no booking. It was not traced.

What still trips it is [an open bug](bugs/waves_book_a_peak.md).
