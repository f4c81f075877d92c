# A series' first peak can get less when it is moved, or cancelled and called again

- **Status:** open
- **Found by:** [the tests over drawn fleets](../what-was-shown-is-what-is-booked.md)
- **How it shows:** Of 38 first peaks that were cancelled and called again, 9 got under nine tenths of what they had, and 7 under half. Of 38 that were moved, 6 got under nine tenths of what a fresh series would, and 1 under half.
- **Cause:** A series sizes its first peak alone, and its second on top of that. A peak that comes afterwards must also leave the second's promise and recovery whole, and the simulation that judges those is not the one that admitted the second.
  It has other neighbours, another day's forecast, and the plans that have since been booked. In the cases traced, it found the second peak short in its last steps, or its homes cold, even with no first peak.
  An amendment may be as hard on them as the event that it replaces. After a cancel there is nothing to compare with.
- **Tried:** What that entry lists. It took the mean from 71% to 83% for a peak that is called again, and from 73% to 93% for one that is moved.
  Some of the rest is [a dip in a young fleet's offers](young_fleets_offer_dips.md). On older fleets, 68 of 79 peaks that are moved get nine tenths, and 64 that are called again. [Weighing the peak as if it had been called first](../what-was-shown-is-what-is-booked.md#a-peak-that-is-called-ahead-of-a-promise) gains a few more, but made a new peak on one night of 16. A variant that avoids that is among the experiments.
- **Test:** `TestSomePeaksThatAreCalledAgainStillGetLess` in internal/verify/sim/virtual, which is expected to fail
