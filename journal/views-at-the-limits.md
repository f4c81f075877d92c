# Views at the limits

**Problem.** At six million devices, in a cut, `status` lacked its load figures, a report took 6 to 9 s, and the cut's first balance came after 25 s.

## Where their time goes

One worker of that fleet at 806cb21f, with an operator who polled every view. Figures are core-seconds.

| Work | 9 minutes with a call and its cancel | 5 minutes of a cut |
|---|---|---|
| All that the worker did | 2,051 | 1,756 |
| Views | 309 | 424 |
| Drafts of an event's account | 38 | 245, of which the live feed has about 140 |
| Reading ledgers for the survey | 80 | 59 |
| Forecasts for the survey | 51 | 27 |
| Finding homes in which a change is not in force | 61 | 39 |
| Alarms of data quality | 24 | Under 23 |
| Settlement totals, with their drafts | 32 | 33 |

A draft costs about 4 µs a device. My estimate of the limit is 1 µs, for the eight or so places in memory that it must fetch one after another.

The first balance is no view's cost. The coordinator asks every 30 s, and a balance needs two minutes of a cut before it measures anything. It was left alone.

## What was changed

`BenchmarkViews` in sim/virtual has 16,000 homes, early in a cut and after 45 minutes with a third of them silent. These are its processor milliseconds for one view, old and new alternately.
The machine had two to three times as much to run as it had cores, and the same program varied by half. The checksum of all figures was the same in every run.

| View | Early, old | Early, new | Silent, old | Silent, new |
|---|---|---|---|---|
| Live feed | 246, 224, 384 | 289, 253, 341 | 305, 310, 386 | 240, 421, 319 |
| Report | 233, 214, 287 | 273, 234, 279 | 225, 242, 294 | 223, 314, 336 |
| Status | 68, 71, 91 | 77, 64, 66 | 58, 63, 68 | 89, 59, 99 |
| Alarms | 32, 41, 43 | 18, 18, 21 | 38, 47, 46 | 26, 26, 30 |
| Settlement's total | 820, 778, 986 | 733, 763, 828 | 892, 912, 1,135 | 685, 808, 850 |

Only alarms and the settlement's total are clearly cheaper. Each change's own gain is from the last pair's profiles, in which code that had not changed differed by 3% or less.

| Change | Its own gain |
|---|---|
| No alarm is worded for a sound device | 1.27 s to 0.30 |
| A booking has only its own ledgers read again, until the minute ends | 1.80 s to 1.08. In five virtual runs, each ledger that was passed over gave the same when it was read anyway |
| A settlement's lists are made at their full size | 24.0 s to 20.3, with the next row's gain |
| A draft searches the holdout once for each home, and goes through plans' caps only over a long gap | 53.0 s to 49.6, which is little more than the noise |
| Marks are found once for overdue alarms, and planned ones only if some are old enough | Not timed. The same runs gave the same alarms both ways |
| [A status takes the last surveys](bugs/status_lacks_figures_behind_views.md) after a second | Beside 60 readers of reports on one core, it lacked its figures in 9 of 9, 8 of 10 and 5 of 11 polls, and then in none of 18, three times. With 32 readers neither lacked them |
| [Changes no longer wait behind views](bugs/changes_wait_behind_views.md) | Not timed |
| [Long silences](bugs/silence_makes_views_dearer.md) are estimated once a minute after a recovery too | A later view in the minute goes through none of 2,000 gaps, where it went through all |

## Wrong guesses

- **That requests which had been given up were still worked out.** They were already dropped.
- **That an account's claims lie together,** so that they need not be copied. Pooling sorts them by home, and for six minutes the main line doubled some homes' provisional rows and lost others. The benchmark's checksum missed it, and so did the short tests. One of those now shows it.

## What stands in the way

- **A draft is not much cheaper.** Its profile is flat, and its time is spent waiting for memory. The live feed makes one every 5 s, which at six million devices is about five cores. To go much lower, the feed must keep running totals as reports arrive, or draft less often. Either changes its figures.
- **The first view of each minute goes through every silent device's gap,** since the estimate of each past minute follows the present models. After 45 minutes that is lost in the noise above. It grows with the silence.
- **After a cancel in preheating, each count of outstanding homes** looks at every device's plans again.
