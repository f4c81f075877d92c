# Heat pumps with strips give less than they did, and inverters' reports lie at the guard

Fixed. Both scenarios pass. `all-inverters` is 0.03 to 0.04 out, now that [its houses are taken to store heat as their peers do](../real-homes-foreseen.md#houses-that-never-cycle), and `all-strips` gives 0.78 on its own seed. Other seeds of `all-strips` were not run again. The rest of this entry is from before.

`TestGuardsHoldInEveryKindOfScenario`, with `-kinds`, fails `reported` in `all-strips` (0.073) and `all-inverters` (0.077). Both passed at 982751f3.
Figures are in kW a home, for the files' own seed, 131, and then seeds 1 to 4. Most runs stopped 40 minutes after the cut. Four that were also run whole gave the same figures.

## The reports

The guard allows the greater of 0.07 and a tenth of the true cut. These are the worst errors, with failures in bold.

| Scenario | 982751f3 | 547c0e9c |
|---|---|---|
| `all-strips` | 0.047, 0.059, 0.076, 0.044, 0.061 | **0.073**, 0.050, 0.038, 0.049, 0.037 |
| `all-inverters` | 0.053, **0.646**, 0.056, 0.048, **0.074** | **0.077**, 0.067, 0.050, 0.068, **0.075** |

`all-strips` looks like chance: the mean of its worst errors fell from 0.057 to 0.049. Seed 131 is 0.033 high on average, and fails in the cut's last quarter hour. A shallower cut is also allowed less.

`all-inverters` fails two seeds of five in both builds. The large miss is gone, but the other four went from a mean of 0.058 to 0.068.
On seed 131 the first five quarter hours are 0.038, 0.077, 0.058, 0.039 and 0.022 high, and the last four are within 0.007.
That would fit houses that [show nothing of themselves until the cut](../an-honest-band.md), but no trial has tested it.

## The firm power of `all-strips`

This is a regression on every seed. It was 0.751, 0.849, 0.742, 0.768 and 0.707, and is 0.644, 0.709, 0.659, 0.665 and 0.614.

| Seed 1, at | Admitted | Firm | Recovery, minutes |
|---|---|---|---|
| 982751f3 | 0.643 | 0.849 | 258 |
| 60655ece | 0.643 | 0.834 | 257 |
| 1d7cb80a, mirrors | 0.552 | 0.798 | 214 |
| 8e3e628d | 0.552 | 0.778 | 199 |
| 43c34976, one capacity | 0.574 | 0.709 | 186 |

The guards do not bind at the call, where the strain is 0.3 to 0.4. Partway through the cut the planner foresees a sag of about a half, however little it aims for, and so falls back to the promise.

| Tried, each by itself | Firm | Admitted |
|---|---|---|
| A sag is no strain | 0.562, 0.578 | The same |
| First plans go deeper than their promise | 0.633, 0.688 | The same |
| A home with strips is never `overspent` in a cut | 0.664, 0.716, 0.648, 0.657, 0.615 | The same |
| No home `outranksCeiling` in a cut, as before 43c34976 | 0.726, 0.760, 0.700, 0.697 | 0.08 less |

So most of that commit's loss comes from giving turns in a cut to homes that near their floors. The rule stays: without it less is admitted, and a home at its floor runs with no room booked.
Seed 131 passes `reported` without the rule, at 0.067, but the other three seeds' errors grow.

Not tried: `addCapacity` could count only what a home gives before its air nears the floor, so that the cut is flat from its start.
