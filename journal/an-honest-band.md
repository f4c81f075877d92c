# An honest band

## The problem

The band was twice the swing of heaters that are on or off, with 2% of the baseline. In plain houses it was six times the error, and held the truth in every quarter hour. Where the report was wrong it was no wider: it held 39% in a wind, and 55% with inverters alone.

## What it is a band about

With no event, a street would have drawn one particular load, by where its thermostats happened to be. The judge's truth is the mean of five such, and a baseline aims at the mean of all.
A band that held 95% of the first would be over twice as wide, and would hold all of the second. It is stated for the mean, since that is what a home is paid by, and the docs say so.

## The model

Each device gives an error of its own, which adds in squares, and two shares that neighbours have in common, which add up. A point carries the common part, so that shards' reports merge rightly.
Keeping those for each minute would have made the saved totals two fifths larger, so an account keeps their mean over the cut.

| Part | Size | From |
|---|---|---|
| Cycles | 0.42 of an on-off heater's swing | A fifth of the variance is left in a mean of five, and a little less over a quarter hour. It predicts 0.014 kW a home on `northmere` at 0.003, as measured |
| The weather, with fine sensors | 0.5% of the baseline | Large runs of `northmere` and `deep-cold` are out by 0.005 to 0.012 kW a home |
| With coarse ones | 1.6%, and 1.25% of the reduction; 2% over walls | The seeds of `untidy` have means from -0.04 to +0.03 |
| The heat that a mirrored house stores | 2.5% of the reduction | Seeds' means of up to 0.025 on cuts of 0.5 to 1 |
| After a power cut | 1.5% more | Without it, 43% were inside; with it, 81% |
| Watts that meters correct | The fit's own error | |

The first and last are derived. The others were sized on seeds 1 to 7, which is a fit, and so is checked below.
Counting the doubt about watts that meters have yet to check would add about 5% of the reduction in a fleet's first hours. It is left out, and the docs say so.

## On fresh seeds

Seeds 601 to 610, 611 to 620 for `untidy`, and 701 for the others. Errors are in kW a home.

| Scenario | Seeds | Pass `reported` | Pass `delivered` | Error, root mean square | Band | Quarter hours inside |
|---|---|---|---|---|---|---|
| `plain-inverters` | 10 | 10 | 10 | 0.024 | 0.045 | 97% |
| `real-homes`, `--scale 0.5` | 10 | 10 | 10 | 0.020 | 0.037 | 96% |
| `real-homes-cold`, `--scale 0.5` | 10 | 10 | 10 | 0.022 | 0.055 | 100% |
| `untidy`, `--scale 0.01` | 10 | 9 | 10 | 0.043 | 0.075 | 93% |
| Two four-hour peaks at -25 °C, with a heater in each room | 10 | 8 | 10 | 0.040 | 0.093 | 99% |
| `thin-morning` | 10 | 2 | 10 | 0.034 | 0.053 | 88% |
| 19 others, the large ones scaled down | 1 each | 18 | 19 | 0.027 | 0.047 | 92% |

That is 95% of 1,168 quarter hours. One run's errors go together, so single runs range from 42% to 100%. Large fleets of plain houses are always inside.
On seeds 601 to 610, before the planner's last changes, `untidy` passed `reported` on 10 and `delivered` on 8.

The sweep also found [a wrong baseline for homes that stay silent](bugs/later_weather_moves_silent_homes_pay.md), which no guard judges.

## What is left

- `untidy` runs 0.04 high. After 50 minutes, meters have corrected only a part of its watts. Starting halfway to the nameplate took off 0.015, but made `weak-heat-pumps` fail `reported` on three seeds of six, where it had failed on none.
- `all-inverters` failed on its one seed, at 0.075. Its houses show nothing of themselves until the cut.
- [One quarter hour of a small event](bugs/small_events_miss_in_one_quarter_hour.md).
