# Foreseeing real homes

## The problem

`real-homes` gave 0.41 kW a home, and the planner doubted every inverter's draw by 14%. A throwaway build printed, for each class of heater, the truth, the mirror, the normal draw and each forecast, hour by hour. That showed five separate faults, and none was a matter of 14%.

Figures are kW a home on seed 7001, at a scale of 0.4.

| Fault | Before | After |
|---|---|---|
| In deep cold, inverters' strips were forecast from the first hour. A house must first sag by 1.5 °C, and its walls then give up 10 kWh | 2.21 at 02:00, truly 1.83 | 1.84 |
| Lessons cannot study an inverter, so in deep cold its house had no walls. And a cut's lessons took the walls' time from 2 hours to 1 | Exchange 0, truly 3; walls 1.1 hours, truly 2.1 | 2.9; 2.2, from the trackers |
| A solar home's load was learned at noon | Batteries' supply 0.18 at 17:00, truly 0.29 | 0.28 |
| A battery that had charged at night was expected to supply again | 0.04 at 02:00, truly 0 | 0 |
| In a cut the zone kept the afternoon's warmth, since only sudden changes were taken from the mirrors | Normal draw 9% under the truth at 21:00 | Within 2% |

The doubt is now the part-load curve itself. A cut at half power loses 12% more heat than it saves in watts, and making that up flat out costs 12% more again.

## Each change by itself

Admitted; firm; minutes to recover. Single runs, before the promise was pooled.

| | `real-homes` | `real-homes-cold` |
|---|---|---|
| With past overrides only | 0.536; 0.524; 370 | 0.351; 0.348 |
| Walls from trackers | 0.526; 0.520; 365 | |
| All of the above, and no doubt | 0.514; 0.555; 394 | 0.234; 0.432 |

So right forecasts alone gave little. My wrong guess was that the doubt was what bound. Once it was gone the feeder's ceiling still did, and in the cold the first plans' room.
Late recovery was not the models' either. The homes that are cold at 02:00 are single-speed heat pumps with light air, whose walls lack under 0.7 °C and whose air dips between turns.

## The weather in a cut

| Tried | Result |
|---|---|
| The mean of the trackers' own free heat | It takes up the error in what houses store. In `all-inverters` the normal draw fell 0.2 under the truth, the cut went too deep, and it delivered 75% |
| Steer the zone until the normal draws match the mirrors' | Kept. The planner then cuts from the baseline that the report uses |

## Houses that never cycle

A feeder of inverters alone shows little before its first cut. With the doubt gone it was promised 1.0 and gave 0.76.

| Tried | Leak before the cut, truly 0.125 | Result |
|---|---|---|
| As it was | 0.09 | |
| Study every step near the least speed | 0.11 | Good after a sunny day. On a dull one it studied units that were steering, and the report was 0.9 out |
| Study only steps that are off, or at the least speed in a room that is too warm | 0.10 | Kept |
| The same, at a tenth of the weight | 0.10 | The report was 0.16 to 0.24 out |

None of that was the cause. The houses that cycle on a mild afternoon are those that lose least heat. The crowd supposed that houses have the same ratio of loss to stored heat, so it took all the others to store a quarter too much.

| An inverter's house is taken to store heat in proportion to | Leak before the cut | Worst report, seeds 131 and 7002 | Firm |
|---|---|---|---|
| Its loss | 0.10 | 0.108, 0.184 | 0.83, 0.73 |
| The square root of that | 0.113 | 0.066, 0.060 | 0.85, 0.94 |
| Nothing: the same as its peers. Kept | 0.127 | 0.042, 0.026 | 0.89, 0.89 |

The simulator draws the two independently, so it favours the last. Real houses probably lie between the last two, and both pass.
On a dull day only a few houses show anything. Lessons' guess then admitted 0.06 to 0.49, and those few trackers admit 0.36 to 0.58, so plans go by two or more.
What is left is in the margin: up to 15%, until the feeder has had a cut.
