# A few homes can be admitted slightly more than they have

- **Status:** fixed
- **Found by:** `TestRushedOrders`, in the cluster's seeded simulation
- **How it showed:** On seed 650, a call was admitted 4.0 kW of homes that have 3.9. That was the only one of seeds 1 to 700 to fail.
  At 75a58104, seeds 150 and 169 failed with stacked calls: 15.1 kW of 15.0 in the second. Those two pass now, by no change that was aimed at them.
  A later sweep of the same seeds failed 383 and 474, each by under 0.1 kW, and 52 for [another cause](promise_that_rises_within_a_step_made_twice.md).
- **Cause:** Forecast error in four homes, of which the promise's 95% allows some. In seed 650 one home's appliances gave it much heat in the evening, so it needed 1.05 kW and was forecast 1.35, give or take 5%.
  Every home's model has the same daily shape of such gains, and its error covers only the daily mean. A battery's home also drew 0.6 kW for a forecast 0.9.
  By hand, adding the missing error would lower the promise only to 3.91 kW, against a true 3.89.
- **Fix:** Where a promise rests on 15 devices or fewer, the bound on what they have allows for a further error of 10% in each. Seeds 1 to 700 then passed. Doubling the modelled error everywhere passed seeds 1 to 1,400, but took an offer on 19 new homes from over 15 kW to 13.8.
- **Test:** `TestScriptsThatOnceFailed` in internal/verify/sim/cluster
