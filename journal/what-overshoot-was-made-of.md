# What overshoot was made of

With [steering](steering-a-cut.md) in, `overshoot` still failed 16 of 40 rough nights of 1,300 homes. And one calm night had fallen from 137% of its promise to 78%.

We printed each minute's truth and report, and for each trim what every kind of device was foreseen to draw and then drew. Power is in kW a home. Nights are those of the shared drawer, at 1,300 homes unless they say otherwise. Each figure is one run, so a difference of 0.02 is luck.

## The causes

| Cause | Evidence | Cure | Its own gain |
|---|---|---|---|
| Preheated rooms use no turn | A feeder of `two-peaks` gave 3.0 for 0.8 for 20 minutes, whatever trims did | A trim draws the room's boost out | The first cut passed 115% of its ask by 0.59, and then by 0.29 |
| A whole round dropped those boosts | The surplus was back one minute into the cut | A new plan keeps a boost that is running | With the next row, 0.29 to 0.01 |
| Trims undid themselves before each cut | A minute foreseen at 0.77 was foreseen at -0.01 one minute later. A store is described by the end of its first step, so a resting thermostat counted as held, and therefore calling | One that is free and draws nothing has had enough | Night 5021 at 5,200 homes began 0.64, 0.39, 0.56, and now 0.54, 0.50, 0.55 |
| Nothing was steered under protection | Night 6011 was reported at 0.72 for 0.5 | What protection withholds anyway is taken off, and the rest is steered | 0.76 to 0.63 in truth. `two-peaks`' homes, asked for 0.4, from 0.85 to 0.57 |
| Covering batteries run out within a step | Their no-event supply was a step's mean, so the model had a sawtooth of 0.3. One cut began at -0.07 | Both the battery and its no-event twin are run down by the minute | With the next row, night 6014's error over five minutes fell from 0.154 to 0.047, and its worst quarter hour rose from 90 to 112% |
| The first four minutes have no report | Trims gave away the margin that is there for the model's error | The margin stays until there is a report | Not measured alone. It adds about 0.03 to the first quarter hour |
| Leftover wishes undid trims | A trim's answer brings on a wave. The same batteries were trimmed 15 times in a row, and never stopped | A wish spares the next six minutes of a trimmed plan | Night 6014 came down from 0.67 after 6 minutes, and not 13 |
| The holdout's latest quarter hour is mostly chance | See below | Its corrections are averaged | Night 5003 at 5,200 homes passed 115% by 0.071, and with the next two rows by 0.029 |
| Half of each surprise was learned | See below | 0.8 is | 13 to 16% off the error of a quarter hour |
| The least ignored the band | Night 1031's report is 0.09 out, and its band four times the usual | The least grows with the band | Its worst quarter hour rose from 79 to 101%. It overshoots more, which the order of aims accepts |
| A lean wound up against a surplus that trims could not mend | It was still -0.1 when that surplus had been over for 25 minutes | A lean towards less ends at the first balance that is short | Only in a test of the rule: the surplus itself has gone |

## How long to average the holdout

The scatter of the steered report about the truth, over quarter hours, replayed from recorded runs:

| Night | The model alone | The latest quarter hour | About 10 minutes | About 30 minutes |
|---|---|---|---|---|
| 5003 | 0.009, and 0.066 low | 0.024 | 0.012 | 0.007 |
| 5021 | 0.013 | 0.020 | 0.007 | 0.010 |
| 5035 | 0.015 | 0.032 | 0.022 | 0.011 |
| 1031 | 0.086 | 0.083 | 0.078 | 0.079 |

Thirty minutes looked best, and was tried. On night 1031 the model's error changes sign within an hour, so the correction lagged, and the night gave 87%. A quarter hour was chosen.

## How far above the promise

| The least | `small-ask` at 1,280 homes | Night 1031 |
|---|---|---|
| 5%, and 1.5 kW times the root of the homes | 0.46 to 0.48 | 79% |
| 5% and 1.5 deviations, in squares | 0.49 to 0.51 | 102% |
| 5% and one deviation, in squares | Not run. At 5,120 homes, 0.46 | 87%, with the slow average |
| That, or 90% and the whole band (chosen) | 0.51. At 5,120 homes, 0.445 | 101% |

A multiple of the deviation that saves night 1031 takes `small-ask` off the middle of its window, which is only 0.17 wide. The chosen rule costs nothing until the band is a seventh of the promise.

## Tried on recorded errors, and not built

| Idea | Error of a quarter hour, on baseboards | Verdict |
|---|---|---|
| Learning 0.2, 0.5, 0.8 and all of a surprise | 0.064, 0.047, 0.041, 0.039 | 0.8. More gains little, and follows every glitch |
| Paying back the last minutes' excess | 0.036 | It is worse over five minutes, so a moving target could not use it. The report's own error is larger |
| Foreseeing free thermostats from their latest reports | 0.038 | The same |
| Learning from the model's latest figure for a minute, and not the one that was trimmed to | 0.047, and two to six times worse on three other fleets | No |

We guessed that the report's swings were noise in its baseline, to be smoothed away. Most of them are in the truth too, since every twin has the same showers.

## What is left

- **The report.** Calm nights 5005 and 5033 overshoot in their second cuts, which are reported 0.1 too low. The report itself stays in its corridor. Neither has been played again since the audit was mended.
- **`small-ask`** passed on 4 seeds of 4 while we tuned, and then on 3 of 5 fresh ones. Its report has the same error on every seed, which [a longer run before the cut halves](bugs/light_ask_of_baseboards_strays.md).
- **Few homes.** At 1,300 homes of baseboards the report is 0.05 out in a quarter hour, part of it the twins' own chance. No corridor then passes both `delivered` and `overshoot` at an ask of 0.5, and we keep the promise.
- **Protection.** The guard's twins are unprotected, so it counts what protection withholds as the cut's. `all-electric` under protection, asked for 0.4, is reported at 0.39 and judged at 0.72.
- **Lost links or servers.** The last plans give their margin, as they must. That is all of `two-events`' overshoot.
- **A partition whose transformers have no room** cannot be trimmed, and the others lean against it only after five minutes. Leaning by what partitions foresee would be quicker. It was not tried.
- **Sampling the live feed** drafts each report every five seconds, with or without a reader. That was 14% of two workers' time early in a cut of six million devices. A draft that the feed and the balance shared would save little, since the balance is a sixth as frequent.
