# On a handful of homes, a raised target can be admitted for more than they draw

- **Status:** fixed
- **Found by:** the seeded cluster simulation, on one of its 70 seeds with orders
- **How it showed:** A running event's target was raised, and was admitted at 11.7 kW. With all their heating off, its homes could give 11.5.
- **Cause:** One of the twelve homes had opted out since the call. A raise took each section to be good for its promise at least, so it added what one section had to spare and overlooked what the other had lost. The promise's margin, which was first suspected, had no part in it. An event of any size could do the same.
- **Fix:** A raise goes by the sum of what sections could promise now. One that has lost homes keeps its part, and the others keep as much in hand. The live feed's room up is the same sum.
- **Test:** `TestARaiseCountsWhatASectionCanNoLongerGive` in internal/decide/coordinator, and seed 61 of `TestOrders` in internal/verify/sim/cluster
