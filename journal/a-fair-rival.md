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
