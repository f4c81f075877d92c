# In deep cold, timed holds are reported 5 to 9% low

- **Status:** open
- **Found by:** `real-homes-cold-timed` at `--scale 0.4`, on seeds 8811 to 8815
- **How it shows:** The cut's mean is reported 0.02 to 0.04 kW a home low, and the worst quarter hour is out by 0.08 to 0.12, so `reported` fails on all five. It failed on three of five while holds gave 0.3. Pay rests on the same simulation.
- **Cause:** On seed 1, homes on strips were simulated to within 3%, and variable-speed heat pumps 10 to 15% low. Those draw 2.9 kW as the cut begins, and are simulated at 2.6. The likely reason is that too few are taken to be near their strips: a loss that is learned flat out ignores the heat which the sagging house's walls give. That is untried.
  Chance leaves little room. With almost nothing held, the report was out by up to 0.069, where 0.07 is allowed, since run time comes too late to show the cycles of 7.5 kW strips.
- **Not a fix:** A borrowed loss that was 6% higher left the error as it was, and took a third off the promise.
- **Test:** `TestRealHomesOnTimedHoldsGiveNearlyHalfAKilowattInDeepColdToo` in internal/verify/sim/virtual expects the low report
