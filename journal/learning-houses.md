# Learning houses, the weather's error and the no-event peak

## The problem

A call can come 50 minutes after the first report. A thermostat's cycle in these houses lasts about four hours, so by then most homes
have shown one slope, warming or cooling, and not both. From that and a week of hourly means, the planner needs each home's normal draw and heat capacity.
It also needs the feeder's no-event peak to about 1%, because the rebound guard allows only 3%.

## The design

Each house is a two-parameter regression, kept as normal equations and solved with its neighbours' mean as the prior. History fixes the loss,
one live slope then fixes the capacity, and the miss that all homes share is put down to the weather before any of them learns.
A report is only stored (11 to 13 ns). Learning runs once a minute, and a forecast takes about 1 µs a home.

`experiments/accuracy` runs one feeder of the simulator under fixed plans and compares forecasts with the truth. The figures here are
over 8 seeds of 1,200 homes unless said otherwise. The design was worked out on seeds 0-7, 100-107 and 200-207.

## What was tried

| Question | Tried | Result | Kept |
|---|---|---|---|
| The peak | Sum of mean draws | 1.6% rms, down to -3.0% | |
| | Run each thermostat forward from its last undisturbed state | 0.5% rms | yes |
| Capacity from hourly means | Simpson's weights (1, 4, 1) | Predicted cooling 4.5% low, or 16% with coarse sensors | |
| | Weights (1, 3, 1), and no fit for cycles under about 2.5 hours | Under 2% bias | yes |
| A lesson's noise | Learned for each zone | Peak error rose from 1.2 to 1.6% rms; two-node houses read 1 °C too cold | |
| | Fixed and small | 0.5% rms, together with the new weights | yes |
| The weather's error | Each home's missing heat, dividing by its own estimated warming | Fine with 0.01 °C sensors; with 0.1 °C the peak was 4.2% high | |
| | The same, with the estimate frozen at the start | Two-node houses read 10 °C too cold | |
| | Missing degrees, which is linear in each estimate | 0.8% rms with 0.1 °C sensors | yes |
| Free heat by the hour | 24 plain means | 2% noise at 300 homes | |
| | Four harmonics | Shaved the evening: peak 1.2% high | |
| | The section's other load, plus four harmonics | 0.4% high | yes |
| Heavy houses | Capacity from cycles alone | Showed 40% of the energy withheld as debt | |
| | Capacity from the cut itself, with the normal draw left alone | 95% | yes |
| Silent devices in a meter reading | Nearest value to the forecast that they could explain | In a cut they are all off, so it only ever erred one way: the passed peak was 1.2% low | |
| | A guess from the plan held | 0.05% low | yes |

Learning the noise was the surprise. Honest noise shifts weight to the history, whose errors are biased, from live data, whose rounding errors cancel from one lesson to the next.

Two faults showed only with the whole product running. While shards moved every two minutes, no owner lasted long enough to save, and the override rate came out at 12% an hour
against a true 4.5%, because each new owner counted overrides without the hours in which they were made.

## Where it stands

Seeds 300-307, at commit 1ec76a9. Errors are rms percent of the twin's peak, and percent of a home's cooling in 80 minutes of cut.

| Case | Peak at the call | Peak at the cut's end | One home's cooling |
|---|---|---|---|
| textbook (2,000 homes) | 0.4 | 0.3 | 3 |
| plain | 0.5 | 0.6 | 6 |
| forecast 3 °C too warm | 0.6 | 0.6 | 6 |
| 15-minute meters, 30% missing, map errors | 0.8 | 0.8 | 6 |
| 0.1 °C sensors | 1.1 | 0.8 | 15 |
| unenrolled neighbours | 1.4 | 0.6 | 6 |
| cars | 1.6 | 0.8 | 6 |
| two-node houses | 1.6 | 0.7 | 93, nearly all of it too fast |
| Burlington weather with IEEE loads | 1.9, mostly low | 1.7 | 14 |
| no meters | 4.3, high | 6.4 | 6 |
| no history | 4.9, low | 1.3 | 22 |

The 1% aim is met at the call only where other load is regular. With no meters the peak is high by as much as the other load is, so the room under it is not overstated by that amount.
With no history the dispatcher does not know the hour of the local day, sees no night-time trough to recover in, and offers little until it has watched a day.
