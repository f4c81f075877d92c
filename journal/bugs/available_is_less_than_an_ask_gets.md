# A preview with no ask showed less than an ask could get
- **Status:** open in part. Its script faults in 3 runs of 5, where little is to be had: 7 kW were available, and a little later an ask got 22. Asks now get what is available at the same moment, but that figure went from 27 kW to 13 and back within half a minute. In sections with over 600 kW to cut, asks can still differ by about 15 W a home
- **Found by:** the review of 83ba994
- **How it showed:** 56 kW were said to be available, and an ask got 118.
- **Cause:** Aimed at everything, the simulation had one poor step, and that was the offer. Where other events leave little, a few turns decide the worst step. Neighbouring aims then gave from 0 to 34 W a home, and each ask searched different ones. The best aim's offer moves with each round of reports because the strain is then flat, and at its bound. In one feeder of 100 homes it was 0.95 to 1.04 at the first probe, and which side of 1 that fell on chose between 6 and 16 kW.
- **Fix:** First plans preheat only where the ledger has room for it. An offer that falls short tries other aims (planner/aim.go). In a small section that is left under a third of what there is to cut, it is the best of up to 36 aims that do not depend on the ask. That takes about five times as long, which for 1,000 homes was 4 s on a busy machine, so large sections do without it.
  Two more things were tried, and not kept. A second probe that shares the cut among more homes made the low offers rarer. Sizing distant cuts with every free thermostat at its mean made offers steadier, but what was available fell from about 20 kW to 12. With the first and with both, the script faulted in 1 run of 3, against 1 of 4 with neither. In so small a feeder the strain differs by 0.2 between aims that are 0.4 kW apart.
- **Test:** `TestNoAskGetsMuchLessThanAnotherCould` and `TestWhereAnotherEventLeavesLittleNoAskGetsMoreThanIsAvailable` in internal/decide/planner/offer_test.go; and `knownbugs/run available_is_less_than_an_ask_gets`, which is expected to fail
