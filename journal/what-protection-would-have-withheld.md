# What protection would have withheld

## The problem

A cut under protection earns only what it gives beyond protection's own turns. Baselines were lowered to the transformer's limit, and [that overpaid](bugs/protected_cut_is_overpaid.md): turns leave room for every home that may run, so they hold a street well under its limit. Those turns are never made, since the event's plans replace them.

## Options

Each cell is the kWh reported for an hour's cut of 400 homes, less what they gave against a twin with protection alone, for seeds 2, 3 and 4. They gave about 210, or 75 after an outage. A report that is low also makes the cut deeper.

| Option | With room | Tight | After a flicker | After an hour's outage, with room |
|---|---|---|---|---|
| Down to the limit, from normal draws | -6, 10, 3 | 53, 65, 49 | 112, 91, 110 | 193, 139, 171 |
| The same, from the simulated load | -6, 10, 3 | 55, 53, 35 | 69, 60, 64 | 138, 117, 133 |
| Plan the turns afresh, and take off what they withhold | -68, -80, -77 | 19, 24, 14 | -24 on seed 2 | 19 on seed 2 |
| Start from the plans that the event displaced, and replace them only as protection would | -13, -7, -11 | 2, 9, 0 | -76, -90, -51 | 19, 57, 41 |
| **The same, and where turns bind, go by the load that they leave** | -13, -7, -8 | 3, 10, 0 | 9, 12, 14 | 8, 43, 23 |

Fresh turns begin by holding homes that a running rotation had already settled, so a street with room seemed to owe 100 kW. The planner's load under turns was within 2% of the twin's after an outage, while its load with no plan was 3% low, which is most of a cut. So the more of a street's draw protection takes, the more its baseline goes by that load, and the less by the live model. The last row also has the twin's echo in what plans are taken to withhold, which the row before it lacked.

Leaving whole protected transformers out of the cut would measure this. A holdout does that, but small events have none.

## On fresh seeds

| Seeds 101 to 103 | Given | Settled |
|---|---|---|
| With room | 229, 234, 240 | 224, 221, 232 |
| Tight | 211, 200, 204 | 213, 204, 209 |
| After a flicker | 188, 201, 205 | 223, 227, 220 |
| After an hour's outage | -9, 49, 47 | 0, 84, 85 |
| The same, with room | 84, 66, 67 | 116, 95, 101 |

## What is left

The "with room" column was a bug: a simulation differs from the forecast even with no turns. [Nothing is now withheld before the first turn](sorting-wrong-reports.md#what-was-wrong).

After an outage it is still up to 0.1 kW a home high, which is inside the report's band for so few homes but is a large share of so small a cut. A feeder's limit, and an order that begins in the cut, still go by the limit. So does the promise, so such a cut can show a shortfall.
