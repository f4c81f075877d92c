# A flicker just before a cut lowers what it delivers

- **Status:** open: there is no more load to cut
- **Found by:** an independent trial
- **How it shows:** A flicker 15 minutes before a cut left 61 to 86% of the promise.
- **Cause:** Thermostats come back at rest. [In that trial](seen_under_protection.md), 500 homes would have drawn 729 kW in place of 1,147, and drew 480 in the cut.
- **Fix:** None. No plan can take off load that is not there, and the grid carries less than was promised. A promise does not cover outages.
- **Test:** `TestAFlickerBeforeACutLeavesItsLoadAsLowAsPromised` in internal/verify/sim/virtual. Its last check is expected to fail: the first half hour delivers 0.76 kW a home, of 0.89
