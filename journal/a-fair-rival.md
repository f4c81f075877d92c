# A fair rival

**Problem.** The two yardsticks switch homes off and let them go, and fail the guards on any grid. Beating them says little. Utilities' better programmes shape a setback, so that is what to compare with. An independent one-minute model gave such a programme 0.50 kW a home on northmere, with 60% of homes, 0.5 °C rising to 1.2, and a ramp of 6.5 hours.

**How a setback reaches a home.** The protocol has caps and no setpoints.

- A plan with a cap of zero and a shallow floor behaves like a setback, but with a deadband of 0.3 °C, and each change of depth is a new plan. A home whose link is cut would stay set back. That would have flattered us, so it was not built.
- Chosen: the rival's plan has a cap that nothing reaches, and the simulated thermostat lowers its own setpoint by a schedule that belongs to that plan's version. The plan crosses the same link, an override ends it, and the schedule runs on with the link down.

**Shape.** On northmere at `--scale 0.01`, seed 37:

| Growth and ramp | 60%, 0.5 to 1.2 °C, 390 minutes | Added overload, of 300 |
|---|---|---|
| Even growth. Groups start within half of the ramp, and each takes half | 0.441 | 11 |
| Growth as time to the power 1.5. Groups start within three quarters, and each takes a quarter | 0.487 | 6 |

The first version's search found only 0.371, well under the independent model, which is how I knew that the rival was too weak. Its cut swelled to 0.68 in the middle and sagged at the end, and its recovery was a triangle. The second is flatter in both. Both changes were made together, and were not measured apart.

**Search.** Eight shapes, and a bisection of the share for each, judged by the same judge on the same seed. Tuning on the seed that is then reported favours the rival, which is the safe side for a comparison. On a grid of over 6,000 homes it searches on a scaled copy, so the full run can still fail a guard by chance.

**Days of peaks.** With all of a week's events in one plan, one override freed a home for the week. A yardstick's plan now serves one run of overlapping events, and the next is sent as it ends.

## It was still not fair

It gave 0.39 on `northmere` and 0.25 on `real-homes`, and the manual said that rebound gave three times that. A trial of [timed holds](timed-holds.md) then found that it gave about twice as much on `real-homes` with the batteries taken out of the fleet.
Each row below is one run, with fixed settings, and the row above it is its baseline. Figures are firm kW a home.

| `real-homes` at 0.25, every home set back to 1.3 °C | Firm | Why |
|---|---|---|
| As it was | 0.28 | |
| Batteries that cover their homes daily are left alone | 0.40 | An even discharge held back what they would have supplied anyway |
| The setback grows as time to the power 0.6, from 0.45 °C | 0.61 | The power 1.5 had been tuned on houses that cool as one lump. Light air sagged half an hour in |

| `northmere` at 0.01, half of homes set back to 1 °C | Firm | Added overload, against the guard's limit |
|---|---|---|
| As it was | 0.37 | 2.3 times |
| Homes with idle batteries are called first | 0.45 | 4.3 |
| And their heaters are left alone | 0.38 | 1.3 |
| And they refill an hour later | 0.38 | 1.3. The feeder's rebound goes, and with more homes called the overload falls from 2.7 to 1.7 |

Calling battery homes first seemed plainly right, but by itself the search then found only 0.23. Their setbacks and refills pile up on the streets that have many batteries.
A pause of 90 minutes before the ramp helped `northmere` a little and harmed `real-homes`, and was not kept. Ramps of up to ten hours were added for shallow setbacks, though neither search chose one.

| The whole search, seed 8401 | Before | Now | Its choice | rebound | Ratio |
|---|---|---|---|---|---|
| `northmere` at 0.025 | 0.39 | 0.50 | 62% of homes, 0.5 to 1.3 °C, power 1.5, 420 minutes | 1.17 | 2.3 |
| `real-homes` | 0.25 | 0.30 | 50% of homes, 0.5 to 1.3 °C, power 0.6, 420 minutes | 0.76 | 2.5 |

rebound's figures are of an earlier build. On `northmere` the settings passed on the search's 6,000 homes, and then overloaded 23 transformers of 751, where the guard allows 7. That favours the rival.

I expected `real-homes` to double, and it does until the guards are applied: with every home called it gave 0.64, on seed 1. But that has 6.7 times the added overload allowed, and a new peak of 107%. An earlier search with other depths found 0.31, so the guards bind, and not the shape. The fleet with no batteries is another fleet, and was not played again.
