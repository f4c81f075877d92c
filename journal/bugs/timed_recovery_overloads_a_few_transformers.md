# A recovery from timed holds can overload three or four transformers in 100

- **Status:** open
- **Found by:** `real-homes-timed` at `--scale 0.4`, on seed 8812
- **How it shows:** t2, t33 and t96 had added overload, of 108, and the worst transformer reached 105% of its limit. With every link lost as the cut starts t64 joined them, and the worst reached 110%. With almost nothing held none had any, so it is not chance. Seven other fresh seeds had one at most, as did three more with links lost.
- **Cause:** Not traced on that seed. On others, such transformers ran 3 to 7 kW above their twins for hours, and passed their limits for up to a quarter of an hour as cycles and defrosts met. [The reserve is smaller](../timed-holds.md#half-a-kilowatt) than it was, when one seed of five had two such transformers.
- **Fix:** In part. `risk.Load.TimedBound` keeps 3 standard deviations under the limit, where it kept 2.3. On 16 seeds of 40 transformers, of which four were picked for their overload, added overload fell from 6 transformers to 3. Those that passed both their limits and their twins' peaks at all fell from 13 to 8. Counts so small are weak evidence.
  2.6 gave 2 for 3 on eight seeds. 3.6, with 0.3 more for tight transformers too, still left 1 for 4 on eight, and cost 5%. So no margin cures it. One that was traced ran up to 12 kW over its twins for hours. Another swung by up to 20 kW every 45 minutes, as if its heaters had come into step.
  Later work traced two causes, and kept no change. A house that is learned as far too heavy can be simulated to free 6 kW for three hours under a hold of 0.3 °C, and its transformer's restarts are given that room. And a tight transformer is kept near its no-event peak for hours, so its cycles get more chances to meet. On 320 transformers, 4.0 passed their limits and 105% of four twins' peaks, where a fifth twin did so on 1.4.

  | Rule | Added overload: 8 seeds of 40 transformers, with 8812; 10 fresh; 4 in deep cold | Admitted kW a home: mild; cold |
  |---|---|---|
  | As it is | 4; 1; 1 | 0.484; 0.445 |
  | A hold frees no more of its transformer than 15 to 65% of its normal draw for each degree | 1; 1; 0 | 0.482; 0.450 |
  | It frees nothing | 3 | 0.486 |
  | The second, and tight transformers stay 0.8 standard deviations under their peaks | 1; not run; 0 | 0.474; 0.306 |
  | The fourth, and others stay 3.7 under their limits | 2 | 0.451 |

  The second costs nothing and may help, but fresh seeds did not show that. With it, the test of opt-outs after a cut had its transformers over their limits for 348% of their twins' time, where it allows 250%. The fourth costs 31% in the cold.
- **Cost:** 1.3% of what is admitted, and 1.6% of firm kW, on those 16 seeds.
- **Test:** `TestARecoveryFromTimedHoldsStillOverloadsATransformer` in internal/verify/sim/virtual is expected to fail. It plays that seed's first 40 transformers, of which one is overloaded. Seeds 1 to 3 of 50 such transformers had none, one and none
