# Timed holds

## The problem

No thermostat on sale speaks the protocol. Through their makers' clouds they take one offset with an end, which they end by their own clocks. They know no caps and no floor, and tell their run time every 15 minutes.
A hub that imitates caps with such a thermostat gives 0.4 kW a home on `real-homes`, and nothing in deep cold. A throw-away trial, which knew the true houses to within 10 to 25% and had an unbiased feeder forecast, gave 0.5 with one hold.

## Decisions

**A hold's plan keeps its caps, as its booking.** They are zero while it holds, and then its restart. The permit, the roll, the restart slot, withdrawals' checks and every page then need no new case. Only the charge, the forecast and the estimate of a silence had to learn that those caps bind nothing.
The rule from the earliest slot through the latest is truly needed here: a write that lands late ends a hold at any time between its two ends.

**The ledger refuses a short restart, and does not lengthen it.** So the caps that the judge audits against the headroom are the whole grant.
The first rule was 15 minutes and 25 for each degree. That books a 7.5 kW strip for 37 minutes, where it needs about 10, so the rule is now one of energy.

**Holds are planned before everything else, outside the rounds.** The other way was to add what they give to a round's reduction. But a round's depth is sized by its own units, so they would have given that depth less the holds, and five places divide by a step's promise.
As it is, a round sees timed thermostats as other load, and its orders are lowered by what the holds are sure of.

**A bridge repeats its last reading,** so silence still means a broken route, and the owner needs no timeout for each route.

**Such a house is simulated, and the rest of the forecast reads that as its report.** Its readings are the ordinary lessons, a quarter of an hour late.

## What was tried

Figures are kW a home at `--scale 0.4`, on seed 1 unless seed 2 is named. Each row includes those above it. "Mild" is `real-homes-timed`, and "cold" `real-homes-cold-timed`.

| Step | Mild: admitted, firm, report's worst error | Cold |
|---|---|---|
| First version | 0.31, 0.41, 0.17 | 0.21, 0.17, 0.19 |
| Run time corrects the baseline too; overrides cost their share once; no lesson on walls | 0.33, 0.42, 0.10 | 0.42, 0.24, 0.22 |
| Allow for the bulge between two readings | 0.32, 0.44, 0.10 | 0.39, 0.30, 0.17 |
| Learn from differences of lessons; no reserve for overrides; spread the houses of inverters; walls last a quarter longer | 0.37, 0.45, 0.10 | 0.52, 0.43, 0.14 |
| Walls as guessed; defrosts; shallow holds that may end late | 0.37, 0.41, 0.10 | 0.45, 0.39, 0.12 |
| Lessons show only the loss; inverters give 92% of the heat | 0.39, 0.39, 0.09 | 0.51, 0.46, 0.11 |
| Seed 2: large heaters start later; the air is read 20 minutes ahead | 0.33, 0.37, 0.11 | 0.25, 0.27, 0.10 |
| Seed 2: meters scale the compressors; no holds beyond the promise in the cut | 0.32, 0.28, under 0.07 | 0.23, 0.25, 0.09 |
| Seed 2: spread inverters' losses; try every end in every slot; promise 88% | 0.36, 0.37, 0.09 | 0.26, 0.27, under 0.07 |

Wrong guesses:

- **That measured run time should replace the simulated draw.** The baseline then carries the whole error of the model's level, which is 8% at sunset. The first quarter hour was reported at 0.28 for a true 0.44, and in the cold at 0.11 for 0.30.
- **That an event would teach how long walls last.** The weather is misjudged in the same hours, and two hours became 0.7 within one cut. The truth is about 2.4.
- **That ordinary lessons show the air's capacity.** They gave 1.07 kWh a degree for a true 0.86, because the thermostat answers the sun. Differences of lessons give 0.89 in homes on strips. Where compressors defrost they gave from 0.8 to 1.1.
- **That the reserve should cover overrides as for other plans.** It was 14.5 kW of a 64 kW limit, and no restart fitted until 21:00. A held home keeps its allowance, which already covers them.
- **That inverters could share one mean house.** In deep cold all of them then need strips or none does, and an error of 5% in that house halves the promise.
- **That live meters would show what a compressor draws.** Two feeders with the same equipment gave 0.84 and 1.05 of the usual draw. A history has days of hours for it.
- **That differences from the day before would remove the weather from that history.** They gave 1.12, because heaters with no history move with the same clouds. The cut was then reported 14% high, and transformers were over their limits twice as long as their twins. With each hour's mean over the section taken out, it gives 1.00.
- **That a compressor's lower draw in deep cold explained the high forecast of the night.** Allowing for it changed nothing, since the neighbours whose houses are borrowed run on strips then.

## Where the first version stood

| Step, on seed 1 | Mild: admitted, firm, report's worst error | Cold |
|---|---|---|
| The history scales the compressors, and each hour's free heat is taken off the past of inverters | 0.54, 0.48, 0.14 | 0.26, 0.31, under 0.07 |
| Only chance counts in that history | 0.44, 0.43, 0.07 | 0.19, 0.20, under 0.07 |
| Rooms are planned to be warm 80 minutes early, not 50 | 0.42, 0.42, 0.08 | 0.19, 0.22, under 0.07 |

The last step took the mild recovery from 389 minutes to 368, where the guard allows 360. Other work on the planner came in between the first two rows. [The manual](../docs/timed-holds.md#what-they-give) has fresh seeds.

The aim was 0.45 admitted and 0.50 firm, and it is not met. This is what the planner finds for each thermostat of the larger feeder, in kW, when a limit is lifted:

| | Both limits | No transformer's limit | No ceiling on the feeder | Neither |
|---|---|---|---|---|
| Mild | 0.46 | 0.66 | 0.53 | 0.67 |
| Cold | 0.22 | 0.25 | 0.49 | 0.59 |

So transformers bind in mild weather, and the ceiling in the cold. There the night is forecast about 0.3 kW a home too high, which would be most of the room for recovery. The likely cause is that the borrowed houses put inverters on their strips too soon.
With a borrowed loss of 0.103 kW a degree in place of 0.113, an earlier version was admitted 0.51. The strips' own run time could show when they really start, and is not yet used for that.

A mixed fleet is also slow to plan. One drawn night, with overlapping events and many changes of target, was stopped after 12 minutes, and takes about 5 with no timed thermostats. A quarter of the time went on the holds, and most of the rest on sizing the other devices' cuts.

## Mending the recovery, and what still binds

Figures are for the mild scenario on seed 1, and on seed 2 after a semicolon. Other work on the ceiling came in after the fourth row, and took about 0.02 off.

| Step | Admitted | Firm | Recovery in minutes | Other guards that failed |
|---|---|---|---|---|
| Before | 0.42 | 0.42 | 370 | `reported` |
| Up to three passes over the holds that were dropped. Not kept | 0.42; 0.41 | 0.42; 0.44 | 364; 379 | |
| The free heat's slope with the weather held at zero. Not kept | 0.37 | 0.37 | 377 | `over_limit` |
| Every cold room's hold ends within the six hours | 0.44; 0.43 | 0.38; 0.38 | 236; 207 | `delivered` and `reported` in both, and both guards on overload in the first |
| The old deadline, and no later than 310 minutes | 0.41 | 0.38 | 234 | `delivered`, `reported` |
| 3% may end later | 0.42 | 0.39 | 311 | `reported` |
| Inverters' borrowed walls at 80%. Not kept | 0.40 | 0.40 | 298 | Both on overload |
| In its place, the air is learned afresh once walls are found; 2.4% may end later | 0.41; 0.39 | 0.40; 0.41 | 305; 316 | |

**The deadline was nine hours, not six.** `commitment.Recovery` had been taken for the guard's six hours, so "80 minutes early" meant 460 minutes. Nearly all the cold homes were the hundred whose holds ended after 330. A wider margin would have hidden that.
With a true deadline those holds became shallow, and that showed a second fault: the model overrated a shallow hold by a quarter.

**The air was learned as 1.7 kWh a degree, for a true 0.86.** When a house turns out to have walls, its loss is taken as known and its evidence is kept. A week of run time disagrees with that loss by up to a fifth, which was left behind as heat that warmed nothing. Some heat pumps' houses had 12 kWh a degree.
Dropping that evidence gives 1.0. An inverter's fall under a hold of 0.9 °C, by the half hour, was then simulated as 1.37, 0.87 and 0.75 kW. It had been 1.46, 1.32 and 0.78, and the truth is 1.44, 0.86 and 0.67.

**The aim of 0.45 admitted and 0.50 firm is still not met.**

- In mild weather both limits bind. Transformers have under 0.15 kW a thermostat to spare until two hours after the cut, and from then on the ceiling is filled to within 0.05. A second round found 6% more only by using up the first one's margins. The worst quarter hour is also 0.03 to 0.04 under the mean, mostly by chance.
- In the cold, the ceiling binds, because the night is forecast too high. Houses are taken to need 5.55 kW at 02:00, and need 5.16. Inverters then seem to be on their strips, at 3.8 kW for a true 3.45. That takes about 0.25 of the 0.33 kW a home that there really is.
- The trial in the review had the true houses and an unbiased forecast, which is the whole difference in the cold. It knew which inverters need strips. Here the borrowed loss has a correlation of 0.0 with the true one, since only 16 of 1,100 have run flat out by the call. It also held homes with batteries, and booked a tight transformer with a quarter of the reserve.

More wrong guesses:

- **That the cold night's error came from the inverters' equipment.** At the true need their model is right to 0.1 kW.
- **That it came from the free heat's slope,** which run time drives to its limit of 0.5. At zero the night fell by 0.1 kW, and so did the evening's peak, which is the ceiling.
- **That it came from hours of lockout in the history,** which pass for a compressor and strips together. Leaving those houses out of the free heat changed nothing.

What is known of it: the zone finds the afternoon 2.9 °C warmer than forecast, takes that for sunshine, and lets it fade. Had it lasted, the night would have been right. These runs begin at 11:00, so I guessed that having seen a night would cure it. Begun at midnight, seed 7721 was admitted 0.21 in place of 0.30.
Untried: reading a history of run time by each stage, with a curve of capacity in place of one of efficiency; and scaling the inverters by what their transformers' meters have read at night.

In drawn night 1001 with 30% on timed holds, planning them was 29% of the processor's time up to 20:00. Of that, 18 points went on opening a round for each order, and 10 on the search. Sharing one round among the orders is untried.

## Half a kilowatt

The trial's advantage was not its true houses so much as three faults here. Figures are what the planner finds for the larger feeder on seed 1, in kW a home. Each row includes those above it, but for the last two, and the search alone moves them by 0.01.

| Step | Mild | Cold |
|---|---|---|
| Before | 0.39 | 0.24 |
| Run time is read by a curve of capacity, and not of efficiency | 0.41 | 0.25 |
| A smaller reserve, up to the transformer's own peak and 0.7 standard deviations | 0.47 | 0.26 |
| Hours of lockout teach no free heat, and an inverter's normal draw has its defrosts | 0.48 | 0.24 |
| What is taken off a meter's past for inverters is not doubted | 0.48 | 0.34 |
| A hold's last warming may follow the load towards the morning's peak; a bound on each transformer's simulated load | 0.48 | 0.35 |
| A locked-out house keeps its week of history (seed 2 went from 0.16 to 0.43) | | 0.39 |
| The first reading is no change of setpoint | 0.45 | 0.39 |
| Inverters start first; rises count for 102% and not 105% | 0.47 | 0.39 |
| Holds that may linger get the room that the rest leave | 0.48 | 0.39 |
| By itself: a hold that is shallow from the first may linger | 0.48 | 0.43 |
| By itself: every home with a battery is held, which overstates it | 0.54 | 0.44 |

**The night was forecast too high because of a doubt, not a model.** Inverters have no history, so their modelled draw is taken off the meters' past. That was doubted by a fifth, which pulled each hour's other load towards the present level: 0.55 kW at night for a true 0.44, and too little in the evening, which is the ceiling. But the same error is put back in the forecast, since nothing ever measures these units.

**Every thermostat seemed to change its setpoint as it was first read.** A bridge reports before it has a reading. The guess then passed for the resident's, and the house was followed as an upset one for twelve hours. That put the mild peak 0.05 too high, so some of the gain above it was a new peak: 103 to 104%.

**The ledger counts a held home at its normal draw, and then kept 2.8 standard deviations too.** With the trial's rule alone, mild transformers were over their limits two or three times as long as their twins. So the simulated load has a bound of its own. In the cold that bound binds: 1.2 standard deviations under the limit gave 0.34 to 0.37 admitted and 92 to 97% of the twins' time over it, 0.5 gave 0.33 to 0.48 and 98 to 108%, and none gave 0.44 to 0.51 and failed `over_limit` on one seed of two. Those are different seeds.

With nearly the final code, lifting one limit at a time gave:

| | Both limits | No transformer's limit | No ceiling | Neither |
|---|---|---|---|---|
| Mild, seed 2 | 0.49 | 0.51 | 0.54 | 0.58 |
| Cold, seed 3 | 0.44 | 0.56 | 0.46 | 0.57 |

So the aim is met in mild weather. In the cold it is met on one seed of five, and only more time over the transformers' limits would have given it on the rest.

Three constants were fitted to the simulator, and no real house has borne them out. Compressors showed air of 1.0 kWh a degree where strips showed 0.89, so their heat counts for 90% in that lesson; the mild report was 5% high without it. Under the ceiling, a rise counts for 112% in its first 45 minutes and 86% after, and a fall for 82%.

A fleet of inverters alone had the typical house of the first simulator, with heavy air and no walls. With light air and walls, drawn night 33 gave 0.49 of its 0.50 in place of 0.19, and 0.32 before any of this.

Wrong guesses:

- **That the slope of the free heat was the fault.** Mending it took the phantom sunshine from 2.8 °C to 0.6, and left the night as high against the evening as before.
- **That the search wasted room.** Forty or a hundred rounds in place of ten, other orders of the ends, nine hours of lingering and 4% of cold rooms each gave under 0.015.
- **That the borrowed loss was too low.** 6% more gave 0.56 in mild weather, by raising the forecast peak, and 0.29 in the cold.
