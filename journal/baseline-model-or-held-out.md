# A modelled baseline or held-out transformers

## The problem

The reported reduction must be within 10% or 0.07 kW a home of the truth in every 15 minutes, for as few as 1,000 homes, and there is no twin in the field.

- **Modelled**: the learned normal draw of every device in scope, less its reported energy.
- **Held out**: give every nth transformer no plans, and scale its load to the rest by their ratio over the past week. It was given perfect meters. `experiments/accuracy -held-out N` runs both.

Figures are the worst 15 minutes' error as a multiple of what is allowed, so above 1 fails: the mean over seeds, and the worst seed.

| Homes | Held out | Modelled | By held-out transformers |
|---|---|---|---|
| 1,200 | 1 in 10 | 0.29, 0.40 | 1.87, 2.81 |
| 1,200 | 1 in 4 | 0.34, 0.44 | 1.50, 2.07 |
| 12,000 | 1 in 10 | 0.13, 0.20 | 0.57, 0.77 |

(Seeds 200-207; 200-203 for the last row.)

A heater is on or off for hours at a time, so 120 held-out homes stray from their mean by about 0.14 kW each, twice the allowance. Holding out passes only near 10,000 homes,
and gives up a tenth of the cut. Its merit is that it needs no model and could audit one in a large event. The model was chosen, and large events have since been given [a holdout with covariates](the-holdout.md).

## What the model needed

- **Trailing the weather.** With the steady mean as baseline, reports ran high as evenings cooled and low as mornings warmed. I blamed backup strips, and a fix for those changed nothing.
  Thermostats do not switch when the need changes; as a crowd they respond like a damped spring. With that, the mean error fell from 0.38 to 0.30 on plain homes, 0.52 to 0.37 on all-electric ones, and 0.35 to 0.20 in the morning.
- **Power cuts.** Zeroing the baseline during the cut and then repaying the lost heat at full power gave 19. Thermostats come back not calling for heat, so load builds over an hour.
  Running each home's thermostat through the cut gave 2.9; with the compressor's rest, the appliances' lost heat and the device's own times, 0.6.
- **Restarts.** Rebooting 8% of devices put rough-night out by 0.1 kW a home, which first looked like a fault in sharing overlapping events. The twin's thermostats restart too. A restart now counts as a short power cut.
- **Gaps in the shape of the plan.** Links can be down across the end of a cut, so a gap's energy is not spread evenly: recovery would be booked into the cut.

## Where it stands

Seeds 300-307, at commit 1ec76a9, 1,200 homes, final figures.

| Case | Mean | Worst seed |
|---|---|---|
| plain; forecast 3 °C too warm; poor meters; no meters; cars | 0.26 to 0.28 | 0.44 |
| Burlington weather with IEEE loads | 0.28 | 0.51 |
| all-electric homes | 0.32 | 0.60 |
| a quarter of homes cut | 0.43 | 0.71 |
| unenrolled neighbours | 0.48 | 0.61 |
| no history | 0.51 | 0.68 |
| two-node houses | 0.51 | 0.70 |
| a 40-minute power cut | 0.57 | 0.87 |
| every link cut for 150 minutes across the end | 0.53 | **1.04** |

The last two can fail. Earlier seeds gave up to 1.2 for the power cut. With every link down the provisional figure reached 1.3; floor runs that begin during a silence are not foreseen.
