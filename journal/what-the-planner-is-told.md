# What the planner is told

## The problem

`untidy` was admitted 0.94 kW a home and gave 0.84, and `real-homes-cold` gave a fifth less than its target. Earlier work had judged the models by the report. But the planner cuts from its own baseline, and nobody had compared that with the truth during a cut.

A throwaway build printed five rows for each class of device and quarter hour: the twins' draw, and the errors in the report's baseline, in the measured draw, in the forecast at the call, and in the forecast of the next quarter hour.

## Untidy devices

One feeder of 2,000 homes with `untidy`'s flaws and wind, and no faults. Each row adds to the last. Figures are kW a home, as means of seeds 9201 and 9202.

| Change | Admitted | Firm | The report's bias |
|---|---|---|---|
| None | 0.945 | 0.849 | +0.057 |
| The history says whether watts or nameplates are right, and the planner's baseline trails a wind. Made together; only the first moves the bias | 0.925 | 0.882 | +0.037 |
| Rounding may move the wind by 0.3 °C, not 0.6 | 0.925 | 0.935 | +0.013 |
| Houses learn from their sensors' crossings | 0.925 | 0.959 | -0.003 |
| For comparison: the second row with fine sensors and counters | 0.920 | 0.979 | -0.011 |

Over seeds 9201 to 9206 the third row took firm kW from 0.895 to 0.948. On 9203 and 9204 the fourth left it as it was, and its gain is in the recovery.

- **Watts.** Fifty minutes of live meters had found two thirds of the error. A week's hours find 94% of it. Only differences between heaters are used, since over an hour they all answer the household's load. With mirrored houses included, the fit made up an error in `real-homes-cold`'s inverters.
- **Trailing.** When a wind rises, thermostats take an hour to draw more. The report knew that and the planner did not, so for that hour it overrated its cut. Swings of under 3% are left out, and so are those in the recovery. On a calm night they made the forecast no better, and they tipped `late-call` over its guards, which is how they were noticed.
- **Crossings.** For 90 minutes after a cut the wind seemed to stop, and the baseline fell 0.15 to 0.2 under the truth. I blamed rounding, but the mean reading was right to 0.005 °C. Each house's own pace was wrong, and those that had cooled faster than their models were heated first, and then warmed faster too. The error is now 0.03 to 0.07.

| Also tried | Result |
|---|---|
| Survey the temperature that is reckoned between a sensor's steps | Firm 0.785. Its mean errs by 0.02 °C, which passes for degrees of wind |
| Let rounding move the weather less before the cut too | The same firm kW, and the forecast at the call 1% low |

### The whole scenario

One large feeder had hidden three things. In `untidy` at 0.005, whose feeders have 100 to 1,600 homes, the rows above took recovery from about 370 minutes to 450. The errors that they removed had been giving it room.

| Change, each on top of the last. Seeds 9301 to 9304 | Admitted | Firm | Minutes to recover |
|---|---|---|---|
| The rows above | 0.89 | 0.97 | 427, 432, 451, 506 |
| A heater that is shown to overstate its watts is capped at its nameplate. The ledger charges the cap, which had been up to a third too high. If it leaves that turn unused, its cap goes back up | 0.945 | 1.03 | 345, never, 366, 419 |
| Rounding may move the wind by 1 °C for 100 homes, falling as the fourth root of their number. A fixed 0.3 left small feeders hours behind | 0.945 | 1.00 | 338, 523, 348, 341 |
| The wind is followed unless most houses have walls. Through coarse sensors, furnaces' homes can seem to have them, and that had stopped it for the whole feeder. Seed 9302 only | 0.97 | 1.04 | 355 |

## Strips in deep cold

In a cut, inverters that need their strips were forecast 5 to 9% too high for the whole night, while their mirrors were right. Their forecast now starts from the mirrors' last quarter hour, and that correction fades over six hours.

`real-homes-cold` at 0.4, until the cut's end, as means of seeds 9201 to 9204:

| Corrected | Admitted | Firm |
|---|---|---|
| Never | 0.560 | 0.593 |
| At the call too | 0.635 | 0.688 |

The second row was not kept. Before a cut the houses seem to store 30% more than they do, and that error cancels this one: with no setpoints changed, the forecast at the call was only 0.02 too high, and the correction made it 0.07 too low. With every link lost, recovery then took 458 minutes. So only houses under a plan are corrected. That alone was not compared with the first row; on seeds 9301 to 9303 it gave 0.52 admitted and 0.68 firm, and passed every guard.
Correcting heat pumps that are on or off cost `all-strips` 0.05 kW a home, on one seed.

On the mild night of `real-homes` each class was forecast within about 0.03, and nothing was changed for it.
