# Sorting wrong reports by cause

## The problem

With the holdout built, `reported` was still the guard that drawn nights failed most: 18 of 40 rough ones at 1,300 homes. The plan was to sharpen the estimator. Most of the failures turned out to be plain bugs in baselines.

## The method

A throw-away build wrote, for each home and each five minutes, what its heaters, its appliances and its battery drew, what their twins drew, and what the book had for their draw and baseline. An error then splits into the model's, the watts', the gaps' and luck, and holdouts can be drawn again from the twins in a second. Runs stopped 15 minutes after the first cut, or after links returned. Figures are in kW a home. *Use* is the worst quarter hour's error over what the guard allows.

For a protected night, the truth is a second run with the protection and no call. The judge's twins have neither.

## What was wrong

| Cause | Night | Before | After its own fix |
|---|---|---|---|
| A silent battery whose plan named no discharge was taken to supply nothing | [Eight homes](bugs/covering_battery_beside_silent_car_underpaid.md) | Paid 39 kWh for 50 | 50.6 for 50.6 |
| Protection's turns were reckoned as the forecast less a simulation. Those differ by the rooms' present warmth, even with no turns | Rough 6002, 6016, 6017, of 1,300 homes | Whole cut −0.37, −0.10, −0.06 | −0.13, −0.04, +0.04 |
| A battery that ran out within two hours on past evenings was taken to supply at a set rate. Baselines were also booked a minute late, which matters when batteries start with the cut. These two were measured together | Rough 6037 | Use 1.97; batteries' quarter hours +0.11 to −0.14 | 0.83; −0.02 to +0.06 |
| After a failover, a new booking waited for each coarse total to move, and estimated the wait. Only idle heaters waited long, so the holdout seemed to draw 12% more. The blend's prior changed in the same run | `untidy` | Use 1.70 | 0.83 |
| Held compressors that ran flat out were measured against all the strips that they would need in the end | 400 such homes | +0.10 | −0.01 |
| With that, the weather ran colder without end. It followed only mirrors with power to spare, which in deep cold are those whose need is understated | Rough 6027, of 5,200 homes | +0.35, and steering gave 0.48 | +0.02, and 0.77, with both fixes |
| A protected cut at full depth had no holdout unless 2% of its homes made 11 transformers | 5,280 homes, 20 to a transformer | None | Single homes, which speak wherever no turns are foreseen |
| A new owner that had heard nobody found no reach, and gave a wide holdout back | The cluster simulation | 5 seeds of 11 | 0 of 12 |
| The audit drifted once its four hours held no ordinary life | Calm 5005, of 500 homes | Baseline −0.17 in the second cut; 0.084 over the night | +0.02; 0.028. [Not all is cured](bugs/baseline_sinks_late_in_recovery.md) |

`cold-week` was not traced to a bug. One run now uses 0.5 to 0.7 in five cuts, and 1.01 in the one that a feeder spends with no links. The allowance is a tenth of the true cut, so steering, which took away its overshoot, also narrowed that.

## The estimator

These are 15 calm nights of 5,200 homes, each with 20 or 30 holdouts drawn again. Quarter hours are fixed, and a night is said to fail at a use of 0.9, to allow for the guard's rolling ones.

| Tried | Whole cut | Quarter hour | Fail | Kept |
|---|---|---|---|---|
| As it was | 0.035 | 0.043 | 20% | |
| A model that is usually well inside its band, and whose error lasts two hours | 0.035 | 0.040 | 17% | Yes |
| The holdout alone only within 0.04, or never | 0.001 better | 0.001 better | The same | |
| Strata as covariates; a battery's own slopes | 0.002 better | 0.001 to 0.002 better | 2 points fewer | No. Most of that was the battery's bug |
| Neighbouring quarter hours' cycles; the last hour's draw | Residuals within 3%, but for one night | | | |
| A fifth left out where the ask leaves room | 0.001 better | 0.001 better | 3 to 5 points fewer | No. It doubles what holdouts are paid |
| The holdout of 15,000 homes | 0.031 | 0.036 | 13% | |
| That, with devices' true watts | 0.020 | 0.027 | 7% | It cannot be had |

**So devices' watts are what binds.** They were 2 to 7% high on five of the 15 nights, and the holdout shares their error. Half of the bias of +0.016 is theirs. The band now allows 3% for it.

Transformers' meters could show it, and were not built in. In the 90 minutes before a call they place a feeder's watts only to 2 to 7%, since inverters seldom switch and defrosts are noise. A cut's own switching should give about 1%. But 2% of homes on the wrong transformer bias that by 2%, and the minutes that were already booked would have to be restated. The sum of all meters at the cut's start has no such bias, though it takes in whatever else starts on the hour.

## What did not work

| Tried | Result |
|---|---|
| Deny the audit a leap of weather just as plans take the heat away. It had found one of 12 °C there | Twelve nights with coarse sensors: 0.055, as before. The misfit moved into the houses |
| Simulate a protected transformer a second time with no plans, in place of the forecast | As good on slack streets, but a tight one after a flicker was paid 99 kWh over 177 |
| Keep the audit's houses as the cut showed them | The night's error on three: 0.084, 0.030, 0.33 became 0.070, 0.024, 0.25. Resting it gave 0.028, 0.029, 0.21 |
| Let no page teach in which a cap did not bind | 0.135, 0.020, 0.36 |
| Drop the held pages when a rested audit starts again | 0.028, 0.027, 0.26 |

## Where it stands

| Nights, to the end of their first cut | Fail `reported` | Whole cut's error (bias) | The model's | Quarter hours in the band |
|---|---|---|---|---|
| 13 rough of 5,200 homes, with no protection | 0 | 0.012 (+0.002) | 0.030 | 99% |
| 7 with protection | 3, by uses of 1.01 to 1.14 | 0.032 (−0.020) | 0.043 | 86% |
| 25 fresh rough ones of 1,300 homes, from seed 7000 | 10 | 0.084 (−0.036) | 0.153 | 91% |

The first two rows are the quickest half of seeds 6000 to 6039, which had been looked at with 1,300 homes. Most were played before the last three fixes, and the protected ones before the last. No night of 15,000 homes was played.

The three worst whole cuts of the last row are as bad without these fixes. In one, unenrolled neighbours' lockouts put 0.33 of luck into the truth. The other two are protected.

**The guard cannot judge a night on which protection binds.** On rough 6009 and 6018, of 1,300 homes, protection alone withholds 0.08. The judge's truth is then 0.82 and 0.70, the cuts gave 0.74 and 0.62 beyond protection, and the reports have 0.74 and 0.67.

## What is left

- A quarter hour that holds the end of a long silence can be 0.2 out, in either direction.
- A holdout that is given back loses the quarter hours for which it had already spoken.
- Events of under 5,150 homes at full depth have no holdout. Thirty homes would do for inverters, whose draw has little luck in it.

## Keeping the holdout secret

A list of the homes with plans gives it away. Refusing such lists to viewers would have stopped their exports for as long as any cut was booked, and leaving lines out would have made a record that looks whole and is not. So the lines stay, with their names blank until the cut ends. One home's page is no list, and call centres need it.
