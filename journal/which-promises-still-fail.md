# Which promises still fail, and why

Of the 80 nights in `scenarios/nights.json`, nine failed `delivered` and 21 `overshoot`. For eight of the nine, and for 11 of the 21, we printed the truth and the report by five minutes, and what each trim foresaw.
The others are sorted by their features and figures alone. Power is in kW a home, nights have 1,300 homes, and each figure is one run that ends with the cut.

## `delivered`

| Cause | Nights | Evidence | Now |
|---|---|---|---|
| The report is too high, on a light ask | 34, 41, 42 | By 0.05 to 0.11 for half an hour. The reported cut keeps to its promise or nearly | Not mended |
| A moving target was steered to with no margin | 52 | A report that is 0.04 high is 13% of a target of 0.3 | It is passed by up to 0.035. That night was not played again |
| Heaters behind hubs | 13 | See below | 69% became 84% before that margin |
| Batteries that cover their homes run out later than was forecast | 32 | Their own supply in the first step was 0.97 at the call, and 1.06 ten minutes later. Every heater was off | Not mended. It gives 89% |
| Timed holds | 33 | The report is 0.3 high for an hour | Not steering's to mend |
| A flicker before the cut | 54 | [Known](bugs/flicker_before_cut_lowers_delivery.md) | Not mended |

Night 77 was not traced. It gives 89.8%, and fails `reported` too.

## `overshoot`

| Cause | Nights |
|---|---|
| Protection, whose turns the guard counts as the cut's. Most of these lose links or servers too | 20, 30, 38, 46, 48, 66, 74, 80 |
| Lost links or servers, so that the last plans give their margin; or a flicker | 6, 9, 15, 54 |
| The report is too low | 3, 10, 33, 68, 72 |
| The report's band is wide, so the least that is steered to is near the guard's bound, or past it | 40, 61, 76 |
| An overlapping event ends, and its homes take ten minutes to come back | 31 |

So over half are nights on which no steering could pass, and most of the rest are the report's.

## What was changed

| Change | Gain by itself |
|---|---|
| Heaters behind hubs are trimmed | [Baseboards](bugs/baseboards_behind_hubs_dip.md) gave 0.68 at worst for a promise of 0.77, and not 0.33. Night 13 went from 69 to 73% |
| An inverter behind a hub picks its own speed in a turn | It was foreseen at 2.95 kW throughout, and drew 2.0 falling to 1.8. It is now foreseen within 0.15. The surprise had been 0.5, and swung with every change of turns. Night 13 went on to 84%, and night 31 from 91 to 93% |
| A moving target is passed as far as its report is in doubt | Not measured alone |
| A free thermostat is followed through the minutes before its first turn | Rooms that are about to call get those turns. On night 22000 they were foreseen at 144 kW and drew 363, so the cut's first minutes were reported from 0.26 to 0.88. They now lie from 0.48 to 0.64 |

## Tried, and not kept

**Trusting a report less where it says more than the plans foresaw.** Over the quarter hours of 39 nights, the report's error and that surprise have a correlation of 0.02. There is nothing to gain.

**A wider least.** The band is honest: the worst quarter hour of those nights was over by 2.3 deviations three times, and otherwise by at most 1.6. Steering allows for two. By a reckoning, 2.5 would save night 41 and make it overshoot, and would not save 42.

**Letting the surprise take up a change of the forecast.** On night 22024 the heaters' forecast leapt by half for ten minutes, early in the cut, and trims gave back a surplus that the report never showed. Taking each such leap off the surprise raised it from 89.7 to 91.0%, and night 22005 from 77 to 82%.
But the morning cut of night 68 then passed its bound by 0.53 and not 0.32, as its thermostats' schedules turned up. The leap is the thing to mend. Two nights in 39 have one.

## Fresh nights

Calm nights 22000 to 22039 were played through their first cuts, with the first three changes. Three fail `delivered`, and six `overshoot`.

| Night | Worst quarter hour | Cause |
|---|---|---|
| 22005 | 77% | A target of 0.5, with a report that is 0.15 high |
| 22024 | 89.7% | The forecast's leap |
| 22038 | 83% | Timed holds, which cannot follow a target down. The others leaned against them, and went on for ten minutes after they had let go |

Six also fail `tracked`. With so few homes, five minutes stray by about the guard's 0.07.

## Not done

- **More kW.** Of 14 offers that were printed step by step, 13 are level or rise, so little is lost to their shape. Baseboards behind hubs are the exception: night 7201 is planned at 0.89 falling to 0.38, is promised 0.31, and gives 0.57.
- **Overlapping events** each add their own allowance for the report's error, though they share one report.
- **A compressor that has just started** runs into a cut's first minutes. Steering takes that for a lasting surprise, and gives about 0.15 too much for the next three.
- A first lockout is still not foreseen, a holdout's error does not reach the next promise, and a held battery's charging still goes by habit.
