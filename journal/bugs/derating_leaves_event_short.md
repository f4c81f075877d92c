# A derating in the cut can leave an event over a tenth short

- **Status:** open
- **Found by:** [the fix for `derated`'s own seed](larger_promise_leaves_less_for_faults.md), which gave 88 to 93% of its promise from build to build
- **How it shows:** A fifth of the transformers are derated below their normal load, in a cut that asks for more than there is. On seeds 1 to 12, the worst quarter hour is 87 to 107% of the promise. Seed 12 is under the guard's 90%, and seeds 4 and 9 are within a point of it.
- **Cause:** By that fix's account, the margin has no term for faults. In a cut that already takes all there is, the other homes have nothing to make up the loss with.
- **Tried:** Nothing more. A margin for a derating would lower every promise.
- **Test:** `TestADeratingInTheCutStillLeavesItShort` in internal/verify/sim/virtual, which is expected to fail
