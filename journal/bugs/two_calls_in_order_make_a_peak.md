# Two calls in the order of their cuts can make a new peak

- **Status:** open
- **Found by:** [calling two peaks in either order](../what-was-shown-is-what-is-booked.md#a-peak-that-is-called-ahead-of-a-promise)
- **How it shows:** Two cuts of four hours, six hours apart, are admitted 0.52 and about 0.5 kW a home. With no fault, a feeder reaches 109% of its no-event peak. If the later is called first, the earlier is admitted 0.25, and the feeder stays at 99.8%.
- **Cause:** Not traced. The first is sized with no regard to the second.
- **Fix:** None was tried.
- **Test:** None. `rebound sim run experiments/inturn/two-calls-in-order.yaml` shows it
