# A recovery from timed holds can overload three or four transformers in 100

- **Status:** open
- **Found by:** `real-homes-timed` at `--scale 0.4`, on seed 8812
- **How it shows:** t2, t33 and t96 had added overload, of 108, and the worst transformer reached 105% of its limit. With every link lost as the cut starts t64 joined them, and the worst reached 110%. With almost nothing held none had any, so it is not chance. Seven other fresh seeds had one at most, as did three more with links lost.
- **Cause:** Not traced on that seed. On others, such transformers ran 3 to 7 kW above their twins for hours, and passed their limits for up to a quarter of an hour as cycles and defrosts met. [The reserve is smaller](../timed-holds.md#half-a-kilowatt) than it was, when one seed of five had two such transformers.
- **Fix:** In part. `risk.Load.TimedBound` keeps 3 standard deviations under the limit, where it kept 2.3. On 16 seeds of 40 transformers, of which four were picked for their overload, added overload fell from 6 transformers to 3. Those that passed both their limits and their twins' peaks at all fell from 13 to 8. Counts so small are weak evidence.
  2.6 gave 2 for 3 on eight seeds. 3.6, with 0.3 more for tight transformers too, still left 1 for 4 on eight, and cost 5%. So no margin cures it. One that was traced ran up to 12 kW over its twins for hours. Another swung by up to 20 kW every 45 minutes, as if its heaters had come into step.
- **Cost:** 1.3% of what is admitted, and 1.6% of firm kW, on those 16 seeds.
- **Test:** `TestARecoveryFromTimedHoldsStillOverloadsATransformer` in internal/verify/sim/virtual is expected to fail. It plays that seed's first 40 transformers, of which one is overloaded. Seeds 1 to 3 of 50 such transformers had none, one and none
