# Tracing a wrong report

## The problem

`rough-night.yaml` failed `reported` on one virtual seed in 100, and in a live run. Four harsher cases failed it too. Earlier work had tuned on the worst 15 minutes' error, which does not say where an error comes from.
This time a throwaway build split it, for each minute, feeder and kind of device, into the baseline's error and the error in what was drawn. Averaged over seeds, each cause stood out.

## What was drawn

The baseline had been the suspect, but in `rough-night.yaml` the largest bias was in the measured half.

| Cause | Size, in W a home | Fix |
|---|---|---|
| A device whose acknowledgements are lost takes plans that it is never heard to take. Its gap was shaped by the plan from before | +25, then -22 | Keep the unanswered plans, and take as many of them as best explain the energy |
| Live only: a gateway repeats its recent urgent reports to a new owner, and counted the repeats as recent. At 60 times speed shards move every 2 s, so none ever expired. They arrived up to 157 minutes old, and any over 15 was dated by its arrival | +67, then -39 | A repeat is not recalled again. A report keeps its time unless its clock is in doubt. Totals that have fallen wait five minutes |
| Energy alone cannot show where in its cycle an overridden house began | ±20, and as much again from seed to seed | Run it from its last reported temperature |
| A battery's gap was shaped by the plan that its heater got on returning | ±20 | Keep the heater's earlier plan |
| A heater that modulates was taken to catch up at its rating, and then to rest | Twice its draw, in a package test | Use the power at which it was last seen to run |

## Heavy houses

I blamed not knowing how long the walls last. Giving the twin the true time changed nothing (0.171 and 0.176 kW a home), which ruled that out as the main cause.

| Tried | Result | Kept |
|---|---|---|
| Run each of the twin's strides at the speed of its middle, not its start, which had made cycles a twentieth short. Correct the deadband, learned 2% narrow from readings a minute apart | 0.20 became 0.05, after four hours of reports | yes |
| The same without the deadband | 0.072 against 0.048 | |
| No fading of a heavy house's echo | 0.140 became 0.099, after 20 minutes of reports. Halving it for plain houses too took 0.054 to 0.078 | Heavy only |
| The twin takes the walls to last twice the cautious guess, until a cut shows them | 0.099 became 0.081 | yes |
| No shadow for a heavy house, since it has no walls | 0.096 became 0.074, with light air | yes |
| Let houses differ less in their exchange. Their own early estimates made the weather read 0.7 °C too mild; I did not find why | 0.074 became 0.059. Firm kW in `two-node.yaml` rose by 0.01 to 0.04, with the rest | yes |
| Tie a house's exchange to its warming | Better in three cases, worse in two | |
| Fit houses and their mean until they agree | Seemed to cure the weather, but only by upsetting the furnaces' weight in the survey | |
| Learn the walls' time from the power cut, or four times faster | No change | |

## Before and after

The worst 15 minutes' error in kW a home, as the mean of seeds 401 to 406, which were run only once the work was over. In brackets, how many failed `reported`. Before is 4558ad1, and after is 51a815d.

| Case, with about 1,200 homes | Before | After |
|---|---|---|
| Heavy houses, a power cut after four hours of reports; a longer one after two | 0.182 (6); 0.209 (6) | 0.051; 0.068 |
| The same after 20 minutes of reports; with the houses of `two-node.yaml`; with light air | 0.208 (6); 0.215 (6); 0.207 (6) | 0.105 (**5**); 0.142 (**6**); 0.178 (**6**) |
| Light air and walls that last an hour | 0.095 (2) | 0.060 |
| A fifth of homes override while 80% are cut off | 0.065 (3) | 0.055 (**1**) |
| Plain houses after a power cut; on a feeder of strips | 0.053; 0.067 | 0.051; 0.081 |

Strips are a little worse, though within the guard: the narrow deadband had probably been hiding a pick-up that is modelled too weak.

| `rough-night.yaml`: the mean and the worst seed | Before | After |
|---|---|---|
| Virtual, seeds 301 to 324 | 0.040, 0.055 | 0.030, 0.045 |
| Virtual, seeds 301 to 360 | | 0.028, 0.056 |
| Virtual, seed 87, which the work began from | 0.074 | 0.053 |
| Live, on three busy cores, its own seed | 0.042 until 20:10; 0.071 with the gateway and the dating not yet fixed | 0.020 until 20:10; 0.019 in full |
| Live, seed 87, until 20:10 | | 0.050 |

## What is left

- Three lessons are too few to time a heavy house's cycle. A cut and its turns would show it well, but houses do not learn during one, for fear of teaching the baseline.
- The baseline runs about 20 W a home high in the third hour of an evening cut. That was not traced.
- A restart during a silence of the link has no known time, and is left out: about 10 W a home in `rough-night.yaml`.
- The judge's five twins are themselves noisy, by about 12 W a home for 2,540 homes in any quarter hour.
