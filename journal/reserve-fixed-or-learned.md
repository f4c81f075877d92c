# A fixed or a learned reserve

## The problem

Headroom must leave room for error in the forecast of other load. Too little overloads a transformer, and every kilowatt too much is taken from recovery, and so from the cut.

- **Learned**: 2.5 standard deviations of each transformer's own error, by the hour of the day.
- **Fixed**: a share of the limit. `git apply experiments/accuracy/fixed-reserve.patch` builds 3%; change the 3 for others.

The planner adds the same allowance for overrides to both.

## Does the reserve cover the error?

Mean reserve in kW, and the percentage of transformers whose other load exceeded it in any quarter hour of the six hours after the cut, as forecast at the call.
`experiments/accuracy`, seeds 300-307, 480 transformers a case (800 for textbook).

| Case | 2 sigma | 3 sigma | 3% | 10% | 20% |
|---|---|---|---|---|---|
| textbook | 1.6 (0) | 2.5 (0) | 1.5 (0) | 4.9 (0) | 9.8 (0) |
| plain | 2.6 (0) | 3.9 (0) | 1.9 (0) | 6.4 (0) | 12.7 (0) |
| poor meters | 4.2 (7) | 6.2 (2) | 1.9 (48) | 6.4 (2) | 12.7 (0) |
| IEEE one-minute loads | 4.0 (36) | 5.9 (6) | 1.9 (100) | 6.4 (0) | 12.7 (0) |
| unenrolled neighbours | 9.9 (23) | 14.8 (2) | 1.9 (100) | 6.4 (68) | 12.7 (4) |
| cars | 11.1 (27) | 16.7 (11) | 1.9 (93) | 6.4 (75) | 12.7 (30) |

No one share suits them all. Within one case a well-chosen share does as well as learning; what learning buys is not having to choose.

For a while plain streets seemed to breach 3 sigma on up to 13% of transformers, and I changed how silent devices are guessed to cure it. The fault was in the experiment,
which took its truth from reports blurred by long silences.

## Does it matter to the event?

The whole product in virtual mode at commit 3f1d5df, seeds 301-304: firm kW a home, and transformers with added overload out of 240 (400 for textbook).

| Case | Learned | Fixed 3% | Fixed 20% |
|---|---|---|---|
| textbook | 0.76, 0 | 0.76, 0 | 0.58, 0 |
| plain | 1.06, 0 | 1.06, 0 | 0.80, 0 |
| poor meters | 1.06, 1 | 1.06, 0 | 0.80, 0 |
| IEEE one-minute loads | 0.33, 1 | 0.33, **6** | 0.16, 0 |
| no meters | 0.89, 0 | 0.92, 0 | 0.55, 0 |
| unenrolled neighbours | 0.36, 0 | 0.64, 0 | 0.31, 0 |
| cars | 0.67, 0 | 0.87, 0 | 0.68, 0 |

At that commit the recovery guard failed in most runs of the last three cases with the learned reserve, and with 3% in all of no meters, half of neighbours and none of cars.

I expected the small fixed reserve to overload the streets with cars and neighbours. It hardly did (4 of 360 on cars at an earlier commit, none here), and it gave a deeper cut.
Overload counts as *added* only above the twin's own peak, and the same cars set that peak. It failed the overload guard in two of four runs on the IEEE loads.

## The choice

Learned. It costs nothing on regular streets, where a share large enough for noisy ones costs a quarter of the cut, and it held the overload guard in every run.
The small share's gain comes from booking recovery into room that is not there on nearly every noisy transformer, which a utility would see on its meters whatever a twin would have done.
The price is 0.2 to 0.3 kW a home on those streets. The next thing to try is fewer standard deviations where the error is large.
