# Auditing the weather

## The problem

Reports had twice been tuned to known scenarios. `go run ./internal/verify/band -random` draws new ones of 1,000 homes, across heaters, sensors' steps, mass, sun, wind, time of day, tanks and cars.
On seeds 1 to 60 the whole cut was within 10% or 0.07 kW a home in 45, and the truth was inside the band in 59% of quarter hours. Most misses had a coarse sensor, or a change of weather near the cut.

## The idea

A street's energy totals and the mean of its readings are exact enough, whatever each sensor is. What was missing was an unbiased figure for the heat that houses store.
Trackers explain a room by its own earlier readings, so rounding biases them. An audit explains it by the heat alone, and fits the last four hours afresh, with the weather of every five minutes as an unknown.

## What was tried

Figures are kW a home, on the seeds that the choices were made on, at half size.

| Tried | Result | Kept |
|---|---|---|
| Fit each house's first wall temperature freely | The weather ran off by 10 °C. I blamed that term, but the cause was weather from before the diaries began, which the equations let act | |
| Take a house that loses more to be larger | That guess stood in for evidence. It is now fitted, and finds the simulator's answer | fitted |
| Weigh each house by its own fitted response | Bias +0.05, against +0.01 | |
| Take out the rounding that could be foreseen, since the planner heats homes that read cold | 28 coarse scenarios: rms of the whole cut from 0.071 to 0.056 | yes |
| One filter for all sensors | With exact ones, a wind was 0.3 low. With a filter that follows the step, 0.04 | by step |
| Find the weather's level apart from its shape | Inverters in plain houses up to 0.5 low | |
| Keep an inverter's mirror within its sensor's step | Defrosts drew it down: +0.12 | |
| Keep it only at the unit's draw | A sunset's first quarter hour from -0.11 to -0.01 | yes |
| Let the readings say how long walls last | With all homes held off, a baseline 30% low after two hours | |
| Put a creep that follows the walls down to them | That case from 16% low to 7%. Drawn scenarios did not gain: 0.049 against 0.047 | yes |
| Let the audit always speak for exact sensors | Four existing tests failed. Lessons have less noise there | only after a clear change |

The walls' rate is mostly a prior, of 0.3 an hour. At 0.35, `TestWallsBehindCoarseSensorsAreNotTakenForAThaw`, whose walls have 0.25, is 7% low and fails. So walls far from that prior will bias a long, deep cut.

## Cost

A diary is about 1 kB in memory. A feeder's zone keeps at most 250 for exact sensors and one for [every coarse one](bugs/coarse_inverters_miss_their_promise.md). Their time was not measured.

## Result on fresh seeds

The aim was 57 of 60 whole cuts, no kind of equipment over 5% out, and 90 to 99% of quarter hours inside the band.

| Seeds | Code | Whole cuts within the limit | Worst mean bias of a kind | Inside the band | Runs that pass `reported`; `delivered` |
|---|---|---|---|---|---|
| 1 to 60 | Before | 45 | +7.5% | 59% | 27; 46 |
| 5001 to 5060 | With a narrower band, and an audit that spoke sooner for exact sensors | 54 | +3.7% | 83% | 38; 52 |
| 7001 to 7060 | With unproven corrections of relays in plans too | 57 | -3.9% | 86% | 39; 52 |
| 9001 to 9060 | Final | 56 | +4.9% | 89% | 37; 54 |

So the aims for whole cuts and for the band are both narrowly missed. The last three rows' counts differ mostly by chance.

## A second look

Figures are the rms error of whole cuts in kW a home, on seeds from 9001, with reports every 30 seconds.

| Tried | Result | Kept |
|---|---|---|
| Let a cycling house's own free heat differ by 7 °C, not 3, as windows do | In sun, 0.061 to 0.043. Inverters were worse, and keep 3 | yes |
| Note when in a page the heat came | I expected this to mend light air. It gave 0.01 to 0.02 | yes |
| Carry less of a miss on where households stir the air | Light air, with the last row: 0.047 to 0.040 | yes |
| Audit inverters that have exact sensors | 0.078 to 0.019. But `real-homes` and `two-peaks` then failed `reported` | with no walls or strips |
| Audit every house that has an exact sensor | Light air, 0.024 to 0.053 | |
| Let steered pages teach | With no walls, 0.057 to 0.046. Light air, 0.037 to 0.086 | with no walls |
| Take an inverter's free heat from its steady draw | 0.130 against 0.046: a heavy house's loop swings for hours | |
| Give mirrors to houses with no walls | 0.056 to 0.083 | |
| Fit houses again after the crowd | No gain | |

On the 100 seeds that these were chosen on, 97 whole cuts were near the truth, against 94, and the rms fell from 0.054 to 0.041. That was with all inverters audited.
Fresh seeds show no such gain: [55 of 60, twice](bugs/drawn_scenarios_still_misreported.md). The band's weather term for held homes rose from 1.2% to 2%.

## What is left

- Inverters in houses with no walls and coarse sensors show little of themselves, and are up to 0.16 out.
- After a change of weather, the slow cycles of plain houses swing more than their modelled spring.
- Auditing every house gave 32 of 32 on the scenarios with fine sensors, in an early trial. The trackers might then go, but the planner and the frost's figures rest on them.
