# On a handful of homes, a raised target can be admitted for more than they draw

- **Status:** open
- **Found by:** the seeded cluster simulation, on one of its 70 seeds with orders
- **How it shows:** After an emergency cut and a cancel, a running event's target is raised, and is admitted at 11.7 kW. With all their heating off, its homes could give 11.5.
- **Cause:** Not traced. The seed passed at 53d0816d, before [the promise's margin changed](../where-the-kw-are.md).
- **Fix:** None yet.
- **Test:** `TestOrders` in internal/verify/sim/cluster expects its seed 61 to fail so. `-replay 61` shows it
