# Defrosts in the audit

## The problem

`reported` failed on 33 of the 80 recorded nights, of 1,300 homes. 23 of those were traced as in [the last sorting](sorting-wrong-reports.md), against each home's twins. Figures are kW a home, and *use* is the worst quarter hour's error over what the guard allows.

| Main cause | Nights | Size | Now |
|---|---|---|---|
| Strips in defrosts, behind coarse sensors | 3, 9, 51, 69 | 0.1 to 0.25 low | Below |
| Protection binds. The guard's truth has what that withholds, and the report must not | 15, 54, 74 | 0.2 to 0.3 low | The guard [cannot judge these](sorting-wrong-reports.md#where-it-stands) |
| Batteries that charge from the sun | 10, 68, and 74 too | Up to 0.8 low | [Open](bugs/batteries_in_sunshine_misreported.md) |
| Timed holds, whose draw is worked out from run times | 25, 33 | 0.15 to 0.3, either way | Not tried |
| Residents change setpoints. I did not confirm that as the cause | 14, 48 | 0.15 low | Not tried |
| A second cut's baseline, after hours under plans | 26, 49, 77 | 0.1 to 0.15 high | Not tried |
| Gaps | 30, 80 | 0.25 to 0.35 low | [80 is mended](bugs/preheated_inverters_underpaid_offline.md) but for 0.125 |
| A flicker | 55 | 0.16 high | Not tried |
| No one cause, at uses under 1.35 | 22, 23, 34, 41 | | |

So most of the worst nights are bias, which more homes would not average away. Only four of these had a holdout to the end.

The first row showed before any plan: free homes' baselines were 0.2 under what they drew. Strips of 6.5 kW that run for 6% of the time are 0.38 kW, and audited mirrors had none.

## What was tried

Each row includes those above it that were kept. Night 51 is mild and behind hubs. Night 3's second cut is at −24 °C, where most compressors run flat out.

| Tried | Night 51 | Night 3's second cut, by the model | Kept |
|---|---|---|---|
| As it was | −0.22 | +0.04 | |
| The mirror draws the strips, and the audit gives their watts no more heat than they have. The house's need is lessened by what lessons had made of them | +0.07 | +0.17 | Yes |
| Count how much of a page the compressor ran, in case part pages were the rest | +0.08 | | No |
| Lessen the need only as far as the rating left room, as lessons do. That is for forecasts: night 51's normal draw was 0.13 a heater high, and became 0.08 | +0.06 | +0.17 | Yes |
| Start a mirror where strips hold its room, and not a reading's error below | | No change. But free inverters' mirrors were 0.62 over their twins, and became 0.29 | Yes |
| A compressor gives no heat in a defrost that its strips show | +0.04 | A like cut's worst quarter hour went from 0.13 to 0.08 | Yes |

Night 3 had been right by two errors that cancelled. The other was the last row's: each defrost seemed a larger pulse of heat than it was, so houses seemed a fifth heavier. Their cooling in a cut then passed for weather 3 to 4 °C colder. I first blamed the lessened need, and then the sensor's rounding.

Sensors of over 0.3 °C had never counted their defrosts, and now do.

## Where it stands

These are 400 inverters with strips, asked for 1 kW a home for two hours: with and without walls, at −6 and −16 °C, with steps of 0.1 and 0.56 °C. They were first run once the work was done.

| Eight cuts | Whole cut | Worst quarter hour |
|---|---|---|
| Before | −0.04 to −0.21 | 0.28 to 0.38 |
| After | −0.01 to +0.09 | 0.05 to 0.16 |
| The same with no strips | −0.04 to +0.06 | 0.03 to 0.10 |

| Recorded night | 3 | 9 | 51 | 64 | 68 | 69 | 72 |
|---|---|---|---|---|---|---|---|
| Use before | 1.20 | 2.30 | 2.88 | 1.04 | 1.82 | 1.67 | 0.98 |
| After | 1.41 | 1.28 | 0.82 | 0.75 | 1.60 | 0.88 | 1.13 |

Night 51 was played for half its cut. What is left errs high, by about 0.03, and so steers a little short where it used to overshoot. It is worst with no walls and whole degrees. An hour's cut at an ask of 1.5 was 0.08 high. I suspect the part-load curve, whose true shape is a straight line that misses zero.
