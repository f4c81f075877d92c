# Turns, or one unbroken recovery run for each home

## The problem

A held heat pump needs two or three hours flat out to catch up, and there is room for about half of them at a time. Either each gets one run, in a queue,
or they take turns. One run makes a plan of three steps and one compressor start. Turns keep everyone about equally cold.

## Measured

Both at commit b5ddbf8, seeds 101 to 104, virtual mode. The unbroken run is `experiments/planner/unbroken-runs.patch`: the coldest home starts when there is room,
is never stopped, and is freed when warm. Everything else, including replanning, is the same.

| Scenario | | Firm kW a home | Recovery, minutes | Runs that failed a guard | Battery debt, % | Plans sent |
|---|---|---|---|---|---|---|
| northmere at 0.02 | Turns | 1.04 | 247-255 | 0 of 4 | 0.4 | 96,000 |
| | Unbroken | 1.04 | 324-334 | 0 of 4 | 3.7 | 68,000 |
| textbook | Turns | 0.76 | 214-218 | 0 of 4 | - | 10,000 |
| | Unbroken | 0.75 | 397-511 | 4 of 4 | - | 8,000 |
| warm-forecast | Turns | 0.95 | 243-251 | 0 of 4 | 0.8 | 14,000 |
| | Unbroken | 0.95 | 337-401 | 3 of 4 | 3.9 | 10,000 |

The cut is the same, since it is sized before recovery is scheduled. The energy repaid is the same too. But a queue spends it on taking the first homes all the way to the
top of their deadband while the last go on cooling, and recovery is judged by the last 5%.

## The choice

Turns. They recover about 80 to 300 minutes sooner, for a quarter to two fifths more plans.

I had feared that turns would make plans large. A bonus of 0.3 °C for a turn in progress keeps them to eight or nine steps on average.

The bonuses had a cost that I did not see at first. With 0.3 °C for running and 0.25 °C for being booked, a home at 0.2 °C of droop kept its turn while one at 0.7 °C waited,
and rough-night failed its recovery guard on 3 of 12 seeds, at up to 429 minutes. Smaller bonuses cured that, with 14% more plans. So did making claims rise twice as fast
around half a degree, with 6% more (at most 248 minutes on the same seeds). That is what stayed.
