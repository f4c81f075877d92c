# A recovery from timed holds can overload three or four transformers in 100

- **Status:** open
- **Found by:** `real-homes-timed` at `--scale 0.4`, on seed 8812
- **How it shows:** t2, t33 and t96 had added overload, of 108, and the worst transformer reached 105% of its limit. With every link lost as the cut starts t64 joined them, and the worst reached 110%. With almost nothing held none had any, so it is not chance. Seven other fresh seeds had one at most, as did three more with links lost.
- **Cause:** Not traced on that seed. On others, such transformers ran 3 to 7 kW above their twins for hours, and passed their limits for up to a quarter of an hour as cycles and defrosts met. [The reserve is smaller](../timed-holds.md#half-a-kilowatt) than it was, when one seed of five had two such transformers.
- **Fix:** None yet. In `risk.Load.TimedBound`, 0.3 standard deviations more under the limit cost 0.005 kW a home on one seed. How much overload that removes was not measured.
- **Test:** `TestARecoveryFromTimedHoldsStillOverloadsATransformer` in internal/verify/sim/virtual is expected to fail. It plays that seed's first 40 transformers, of which one and two are overloaded on two deals. Seeds 1 to 3 of 50 such transformers had none, one and none
