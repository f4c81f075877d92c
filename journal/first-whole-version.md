# The first whole version

Commit `aa9c5bb` is the first at which the main job ran end to end in both modes. Later versions are measured against it.

Figures from that commit, one run each, on a 32-core machine that was busy with other work:

| Run | Firm kW a home | Added overload | Feeder rebound | Recovery | Violations | Guards failed |
|---|---|---|---|---|---|---|
| textbook, virtual (7 s) | 0.743 | 0 of 100 | 96.2% | 349 min | 0 | none |
| textbook, live (14 min) | 0.744 | 0 of 100 | 96.4% | 347 min | 0 | none |
| textbook, all at once | 0.643 | 82 of 100 | 153.4% | 41 min | 0 | delivered, overload, rebound |
| northmere, `--scale 0.02` | 1.058 | 2 of 600 | 98.2% | 348 min | 0 | debt: batteries ended 13.3% down |
| rough-night, live, until 21:30 | 0.548 | 0 of 141 | 86.4% | not reached | 0 | reported: off by 0.36 kW a home |
| demo (108 s) | 0.690 | 0 of 15 | 91.0% | not reached | 0 | none |

What it showed:

- Live and virtual agreed to 0.001 kW a home on the first try. Both hosts run the same pure packages and the same simulated homes, and only the transport differs.
  From then on, tuning could trust virtual runs.
- The simulator is not too kind: releasing everyone together overloaded 82 transformers, where an independent model gave 88.
- Northmere admitted only 0.87 of the 1.06 it delivered, and its cut was lowest at the *start*. I had expected the last 15 minutes to be the worst, because of overrides.
- Recovery sat within 12 minutes of its guard while the feeder peaked 2 to 4% under its ceiling. The feeder, not the transformers, is the scarce thing.

## Against the first whole version

`rebound sim run scenarios/northmere.yaml --scale 0.02`, seeds 901 to 903, run alternately on 28 cores that had other work.

| | `aa9c5bb` | `4558ad1` |
|---|---|---|
| Firm kW a home | 1.075, 1.068, 1.047 | 1.172, 1.177, 1.170 |
| Added overload, of 600 | 3, 1, 2 | 1, 0, 0 |
| Recovery, minutes | 349, 348, 336 | 281, 288, 281 |
| Guards failed | `debt`, each time | None |
| Time, s | 16.9, 16.0, 16.8 | 16.9, 16.5, 16.5 |
