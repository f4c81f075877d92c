# Measuring an event against homes that it leaves out

## The problem

Reports and pay rested on a model of each house. Three rounds of tuning each failed on new equipment or weather. One cut in ten was over 10% out, and the error was 0.054 kW a home at 1,000 homes and 0.052 at 5,000. So it was the design's, and no fleet would grow out of it.

[An earlier trial](baseline-model-or-held-out.md) rejected a holdout, but had tried only a ratio of meters. A prototype with covariates took the whole cut's error at 15,000 homes from 0.047 to 0.018, with 2% left out. [The manual](../docs/holdout.md) describes what was then built.

## What the prototype settled

Figures are the whole cut's error in kW a home, root mean square, with 5% of 5,000 homes left out.

| Tried | Error |
|---|---|
| No covariates; the forecast mean; that and the thermostat's phase; those, the present power, the room and the last hour | 0.053; 0.037; 0.023; 0.022 |
| The report's live baseline as the covariate | 0.045, against 0.020. The model learns from the holdout, and is then right about those homes alone |
| Homes outside the scope; unenrolled load on meters | 0.126 and 0.085, against the model's 0.048 |
| A feeder by its own holdout; by the model, moved to the event's total | 0.067; 0.033 |

So the last hour's draw was dropped, which the book does not have at short notice. Strata go by equipment alone, since sorting by phase as well gained 0.001.

## Decisions

**Each section draws with its first promise, and the log holds the homes.** Replicas could work the draw out from the seed, but its code would then be a format for ever. The size also depends on the section's capacity, which only the planner knows. Each stratum is spread evenly through one order, so a small draw is part of any larger one.

**The capacity is always that with the fewest left out.** A wider draw is tried on top, and dropped if it would not give the whole ask. So asking for more never gets less. At first the wide draw then stayed, and a target that was raised to full depth would have lacked a tenth. Now all but the core is given back when a target, an extension or a make-up needs it. Such a target was admitted 1.130 kW a home, against 1.126 with no holdout.

**The planner spares a home as it does for a programme's limits.** Narrowing the order's scope would have taken the swing of every free home off the offer. Marking it medical, as the prototype did, left it unprotected.

**Only the baseline is corrected.** Computing the reduction afresh from the two groups would have needed every rule for overlaps, gaps and moves a second time.

**Shards send one matrix of products,** from which any regression and the covariance between any two quarter hours follow. It has about 700 numbers for a cut of three hours.

**Tanks and cars are left out of the comparison.** The first four drawn nights had residuals of 0.9 to 1.7 kW a home, where the prototype's fleets had 0.34. Three of them had cars, which no forecast can place. Their gain was not measured by itself. Strips alone left 1.2 on the fourth.

**The total is the holdout's only where that is precise.** The plan was to use it from 100 homes up. One night's 104 homes gave a band of 0.35 kW a home, where the model was 0.006 out. The limit was first a standard deviation of 0.02, and is 0.035, because the holdout alone proved as good as the blend up to there. The rule goes by the variance and not by the result.

**A device that is set aside goes on counting,** with no reduction. Only a plan shows that it should be, so its like in the holdout never are.

## Results

These are drawn nights with varied equipment, stopped 20 minutes after the first cut. Nights whose cut was on the second day were skipped for cost, and so were the slowest runs. Each was scored with the final estimator, from its sums. Errors are in kW a home.

| Nights | | Model | Holdout alone | Blend | Reported |
|---|---|---|---|---|---|
| 19 calm, of 5,200 homes | Whole cut: error (bias) | 0.031 (+0.001) | 0.022 (+0.012) | 0.020 (+0.009) | 0.018 (+0.008) |
| | Quarter hour: error; in its band | 0.044; 88% | | 0.033; 95% | 0.032; 96% |
| 5 calm, of 15,000 homes | Whole cut | 0.092 (−0.035) | 0.035 (−0.006) | 0.049 (−0.009) | 0.045 (−0.011) |
| | Quarter hour | 0.086; 81% | | 0.040; 100% | 0.037; 100% |

Two of the 19 failed `reported`, and one of the five. Before, 12 of 40 calm nights of 5,200 did. Thirteen of the 19 had been looked at while the band was set, and both failures are among the other six.

The five miss the aim of 0.02. Two had an hour's cut at full depth, and so 300 homes left out. One of those had residuals of 1.6 kW a home, and was 0.093 out. It would take 6,000 homes to bring that to 0.02. On both, devices overstated their watts by 3.5% on average, which only house meters can show. The band held only once it allowed for that.

| Also measured | Result |
|---|---|
| What is admitted at full depth: eight fleets of 5,200 homes; two of 15,000 | 0 to 2.2% less than with no holdout, and 2.0% at the median; 2.2 and 4.5% less |
| Three peaks in 25 hours, 1,400 homes | No quarter hour over 0.033 out. The net energy was 0.07 kWh a home for a true 0.04, of 4.1 cut |
| Under protection, 15 of 150 transformers, six seeds, against a run with protection alone | Model 0.022, holdout alone 0.06, blend 0.019 |
| Rebound in the first 20 minutes; preheating | 0.017 kWh a home; at most 0.07 on 14 nights. Its band held on under half of them until it had a floor of 0.03, and then on all |

## What went wrong

- **Preheating** first counted only the minutes of a boost, and was 0.12 and 0.15 kWh a home too high on two nights. It now counts all that a plan does before its cut, such as coasting.
- **Whole transformers** gave a total 0.04 kW a home too high on average over those six seeds, and outside its band on three. On one they drew just what they did with no event, so it was luck. On another they drew 2% more, which was not traced. A dozen transformers also say little of their own scatter. They now count for less in the blend, and never give the total alone.
- **The judge's twins have no protection.** On a protected night the holdout and the model agreed to 0.007, and both were 0.16 under that truth. So `reported` cannot judge such a night.
- **House meters double the holdout's band,** since the rest of the house is noise. The meter less the devices after the cut may be a better covariate than the meter before it. But wrong watts would leak into that through the rebound, so it was not tried.
