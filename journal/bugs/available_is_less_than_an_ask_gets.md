# A preview with no ask showed less than an ask could get
- **Status:** open in part. At one moment, no ask gets more than the capacity. The script held in five runs of five when that landed, but showed its fault in three of six at 9c02861f: in one, 68 kW were available and a later ask got 94.
  Its previews are seconds apart on a fast clock, so the likely cause is that a small feeder's capacity still moves with its thermostats' cycles. That has not been traced.
- **Found by:** the review of 83ba994
- **How it showed:** 56 kW were said to be available, and an ask got 118.
- **Cause:** Aimed at everything, the simulation had one poor step, and that was the offer. Where other events leave little, a few turns decide the worst step. Neighbouring aims then gave from 0 to 34 W a home, and each ask searched different ones. The best aim's offer moves with each round of reports because the strain is then flat, and at its bound. In one feeder of 100 homes it was 0.95 to 1.04 at the first probe, and which side of 1 that fell on chose between 6 and 16 kW.
- **Fix:** A section has [one capacity](../one-capacity.md), and an ask gets the lesser of the two. Before that, the best of up to 36 aims had been taken, at five times the cost.
  Two more things were tried, and not kept. A second probe that shares the cut among more homes made the low offers rarer. Sizing distant cuts with every free thermostat at its mean made offers steadier, but what was available fell from about 20 kW to 12. With the first and with both, the script faulted in 1 run of 3, against 1 of 4 with neither. In so small a feeder the strain differs by 0.2 between aims that are 0.4 kW apart.
- **Test:** `TestAnAskGetsTheLesserOfItselfAndOneCapacityAfterFewSimulations` and `TestWhereAnotherEventLeavesLittleNoAskGetsMoreThanIsAvailable` in internal/decide/planner
