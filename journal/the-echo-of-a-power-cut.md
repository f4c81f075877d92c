# The echo of a power cut, and other errors in the report

## The problem

Thermostats that lose power together come back off together, then all run, then all stop. That swings the no-event load by a kilowatt a home for hours, and the report is allowed 0.07 or 10%.
Measurement kept one copy of each thermostat and the forecast another, which had already run through the outage as if powered. The planner used neither, so it promised a cut of load that was not there.

## The design

An upset house gets a **twin**: five copies at evenly spread phases, run by the learned model. A power cut, a restart and a new setpoint are all upsets. The report and the planner both read it.

## Before and after

The worst 15 minutes' error in kW a home, as the mean of seeds 31 to 34, which were run only once the work was over. In brackets, how many of the four failed `reported`.
There were 1,100 to 1,800 homes. Before is f10456f; after is 8e3955a, which has other work on the planner too.

| Case | Before | After |
|---|---|---|
| No power for 30 minutes, until 10 before the call | 0.183 (4) | 0.063 |
| For 5 minutes; for an hour, ending 50 minutes before it | 0.088 (1); 0.140 (4) | 0.032; 0.043 |
| For 35 minutes, on a feeder of strips | 0.199 (2) | 0.071 |
| For 50 minutes, before a morning event | 0.332 (4) | 0.027 |
| For 20 minutes, and then shards move every three | 0.119 | 0.039 |
| Across the start; for 20 minutes of the cut; for 90 | 0.066 (1); 0.057 (1); 0.105 | 0.032; 0.042; 0.047 |
| Before the call and again in the cut | 0.131 (3) | 0.040 |
| In the cut, with slow or no meters and slow links | 0.089 (4) | 0.044 |
| Strips at -17 °C; with 12 minutes of no power | 0.064 (1); 0.094 (2) | 0.049; 0.057 |
| All restart before the call; 60% in the cut; 30% for half an hour | 0.046; 0.062; 0.329 (4) | 0.048; 0.040; 0.051 |
| Every link down for 150 minutes; 60% for 400 | 0.055 (1); 0.057 | 0.049; 0.035 |
| Wrong map, frozen meters, restarts, a power cut and overlapping events | 0.043 | 0.044 |
| Four events in three days of a cold snap | 0.060 | 0.048 |
| A fifth of homes override while 80% are cut off | 0.287 (4) | 0.074 (**2**) |
| Light air and walls that last an hour | 0.085 (1) | 0.087 (**1**) |
| Heavy houses, power cut before the call, after 20 minutes of reports; after four hours | 0.301 (4); 0.286 (4) | 0.186 (**4**); 0.175 (**4**) |
| Failures in all 96 runs | 45 | 11 |

A short power cut or a restart before the call used to fail `delivered` on eight runs of eight, and now on none.

## What was tried

| Question | Tried | Result | Kept |
|---|---|---|---|
| When is the twin run? | At once | 0.086 after a 30-minute cut | |
| | 90 minutes late, so that what is learned afterwards applies | 0.044 | yes |
| | The same, with the present weather | 0.24 on a warming morning, found only by a fresh scenario; 0.025 with the weather of its own hours | |
| Is the echo too sharp? | Give the five phases different speeds | 0.044 became 0.089 | |
| | Fade it by the model's error and the cycles passed | 0.104 became 0.069 | yes |
| Learn straight after a power cut? | Never, for two hours | Up to 0.18 in plain houses | |
| | Only from the kinds of heater that show no walls yet | 1.2 in heavy houses: walls passed for 6 °C of weather | |
| | Always, but not the weather where any walls show | 0.04 and 0.14 to 0.19 | yes |
| When did the power return? | The start of the note's last minute | 0.08 too high as the load returned | |
| | Half of the devices round up | 0.02 | yes |
| An override in a silence | Three quarters of full power until the gap ends | 0.26 | |
| | Full power until the debt is paid, and then a thermostat | 0.10 | |
| | The same, with the starting temperature fitted to the energy | 0.07 | yes |
| A silent battery gave less than its plan | Scale it; or let it run out | Up to 0.07 too high late in the cut; or 0.08 too low | Half of each |
| Heavy houses' baseline | Only the mean, with no modelled cycle | Better in two scenarios, worse in two | |
| Strips in deep cold read too high | Leave out strips until the house has sagged | No change: a wrong guess | |
| | Hold the weather's correction while most homes are in an event | 0.080 became 0.050. With a wrong forecast and an early call, 0.043 became 0.048 | yes |

## The report's age

It advanced once a minute, so it was up to 60.8 s old. Booking more often would cost CPU whether or not anyone looked. But a query already visited every device to estimate the unreported part,
so it now also takes in their newest reports, on a copy. Nothing more goes to the log. Live, with 12,000 homes, the worst of 90 samples was 1.05 s. Full size was not measured.

The first minute of a cut, in kW a home, reads 0.79 against a true 0.82 in `textbook.yaml`, and about 0.02 further below the truth than the next minutes elsewhere.

## What is left

Heavy houses' echo was still out of phase, and `rough-night.yaml` still failed `reported` on one virtual seed in 100 and in a live run. [Those were traced later](tracing-a-wrong-report.md).
