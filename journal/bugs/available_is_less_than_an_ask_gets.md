# A preview with no ask showed less than an ask could get

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 56 kW were said to be available, and an ask got 118.
- **Cause:** Aimed at everything, the simulation had one poor step, and that was the offer. Where other events leave little, a few turns decide the worst step. Neighbouring aims then gave from 0 to 34 W a home, and each ask searched different ones. The best aim's offer moves with each round of reports because the strain is then flat, and at its bound. In one feeder of 100 homes it was 0.95 to 1.04 at the first probe, and which side of 1 that fell on chose between 6 and 16 kW.
- **Fix:** A section has [one capacity](../one-capacity.md), and an ask gets the lesser of the two. Before that, the best of up to 36 aims had been taken, at five times the cost.
  Two more things were tried, and not kept. A second probe that shares the cut among more homes made the low offers rarer. Sizing distant cuts with every free thermostat at its mean made offers steadier, but what was available fell from about 20 kW to 12. With the first and with both, the script faulted in 1 run of 3, against 1 of 4 with neither. In so small a feeder the strain differs by 0.2 between aims that are 0.4 kW apart.
  Previews seconds apart still differed, and the script showed that in three runs of six. On 100 homes just after another event, one cut was offered from 43 to 123 kW within six minutes.
  Its strain lay between 1.1 and 1.4 at every depth from a half to the whole, so the thermostats' phases chose the answer. A section now keeps the depth that it offered for much the same cut in the last 15 minutes, while a simulation at that depth is within a fifth of the bound.
  The same six minutes then gave 56 to 61 kW, and the script held in eight runs of eight. Which depth is offered first is still chance, and a section that is large enough to be sampled is not affected.
  Figures still move in steps as new homes' models are learned: that cut rose to 123 kW for good after ten minutes of reports. Two others wandered by up to a quarter in those first minutes.
  Not built: a bound that is looser for shallower cuts, to give the search a slope. The noise is nearly as large as the whole room for that.
- **Test:** `TestWhatIsAvailableJustAfterAnotherEventDoesNotJumpAndComeBack` in internal/decide/owner; `TestAnAskGetsTheLesserOfItselfAndOneCapacityAfterFewSimulations` and `TestWhereAnotherEventLeavesLittleNoAskGetsMoreThanIsAvailable` in internal/decide/planner
