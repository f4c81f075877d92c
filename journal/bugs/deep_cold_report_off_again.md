# The report in deep cold is off again

- **Status:** open in part. Seeds 2 and 9 are within 0.07, and seed 1 is 0.06 to 0.085 out, by how deep its cut is. Ten fresh seeds all pass `reported`, with a mean bias of +0.003 kW a home and every quarter hour inside the band. What is left is [a bias in the walls](../what-binds-real-homes.md#the-report)
- **Found by:** `TestTheReportInDeepColdIsTrueOnSeedsThatOnceWereOff` in internal/verify/sim/virtual
- **How it showed:** In `real-homes-cold`, at a scale of 0.4, the worst quarter hour's report was 0.08 to 0.10 kW a home out on seeds 1, 2 and 9, once [the forecasts changed](../real-homes-foreseen.md). Undoing those changes one at a time showed nothing, since they had only made the cut deeper.
- **Cause:** Two, found by splitting the error by kind of device. Figures are kW a home on seed 1.

  | Cause | Baseline's error before | After |
  |---|---|---|
  | A defrost seemed to cost 4% of a compressor's heat with strips, and 7.5% under a cap, which keeps them off. Both went into one mean. So as a cut went on, mirrors that had their strips paid for defrosts that had none | +0.03 rising to +0.06 | 0 to +0.02 |
  | A battery that covers its home was given its heater's mean draw to cover. Part of that comes in runs of 10 kW, and its inverter gives 5. So its baseline ran out too soon | -0.024, then +0.027 | Within 0.01, on another seed |

- **Fix:** Defrosts under a cap are kept apart. A battery's baseline covers only what its inverter can of each run.
  On the mild night of `real-homes`, the bias is +0.022 kW a home on seeds 9101 to 9110 and +0.028 on 9401 to 9410. Seeds 9406 and 9408 fail `reported`. The first's miss is not in its heat pumps, and was not traced.
- **Test:** The same, whose three seeds now pass
