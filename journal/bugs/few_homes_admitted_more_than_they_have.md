# A few homes can be admitted slightly more than they have

- **Status:** open
- **Found by:** `TestRushedOrders`, in the cluster's seeded simulation
- **How it showed:** On seed 650, a call was admitted 4.0 kW of homes that have 3.9. That was the only one of seeds 1 to 700 to fail.
  At 75a58104, seeds 150 and 169 failed with stacked calls: 15.1 kW of 15.0 in the second. Those two pass now, by no change that was aimed at them.
- **Cause:** Not traced. A promise rests on a forecast and holds at 95%, while the check goes by what the homes truly have. So it may be forecast error in a handful of homes, and the two cases may differ.
- **Fix:** None yet.
- **Test:** `TestAFewHomesAreAdmittedNoMoreThanTheyHave` in internal/verify/sim/cluster, which is expected to fail. Changes shift what a seed does, so sweep before closing this.
