# What protection leaves over the limit

## The problem

Tonight's list showed a green "Saves it" beside 206 minutes over, and "Eases it" beside 772. Its verdicts asked only what *share* of the time over the limit turns would remove. So "Needs a larger unit" hardly ever came.

## The wrong guess

The first guess was that "Saves it" was wrong, and needed a cap on the minutes left. That was checked before it was built. In virtual time, 16 transformers were given limits of 0.75 to 1.15 times their nameplates on a night of -14 °C, with 16 seeds.
The list was read just before a standing order, and compared with the meters of the next 24 hours.

| Verdict | Rows | Minutes shown, in all | Minutes really over | Went over at all | For over an hour |
|---|---|---|---|---|---|
| Saves it | 158 | 17,624 | 225 | 7 | 0 |
| Eases it | 93 | 43,469 | 11,940 | 74 | 70 |
| Needs a larger unit | 5 | 2,923 | 750 | 3 | 3 |

So the green verdict was right, and the figure beside it was wrong, by about 80 times. A cap of 30 minutes alone would have taken the verdict from over 100 transformers that never passed their limit.
"Eases it" was the wrong verdict: three in four of those were over for more than an hour.

The figure is the chance of passing the limit if every turn is used, and few steps use every turn. The planner knew that already, and counts such a minute as 0.05 of one when it decides whether new plans are worth sending.
What told the two kinds apart was the time in steps that the planner gives up, which the list did not show.

## The choice

- The list weighs a step with turns as the planner does, with the same constant. A step that is given up, or whose mean is well over the limit, counts in full.
- "Saves it" leaves under 30 minutes, and "Eases it" at most an hour. The rest need a larger unit.
- A preview of a short order leaves the night's peak alone, which is no fault of the transformer. That has a verdict of its own.

On 16 fresh seeds, with limits of 0.76 to 1.1:

| Verdict | Rows | Minutes shown, in all | Minutes really over | Went over at all | For over an hour |
|---|---|---|---|---|---|
| Saves it | 170 | 887 | 405 | 6 | 2 |
| Eases it | 6 | 259 | 225 | 2 | 1 |
| Needs a larger unit | 80 | 29,725 | 12,240 | 80 | 70 |

The worst "Saves it" was over for 135 minutes, against 60 on the first seeds. Where steps are given up, the figure is still 2.4 times too high. No factor was fitted to that, since it would come from one kind of night.

`TestTonightsListTellsWhichTransformersProtectionKeeps`, in internal/verify/sim/virtual, is a small form of this trial.
