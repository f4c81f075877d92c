# Two calls in the order of their cuts can make a new peak

- **Status:** not shown any more, since less is admitted. Its likely cause is [still open](ceiling_above_the_true_peak.md)
- **Found by:** [calling two peaks in either order](../what-was-shown-is-what-is-booked.md#a-peak-that-is-called-ahead-of-a-promise)
- **How it shows:** Two cuts of four hours, six hours apart, are admitted 0.52 and about 0.5 kW a home. With no fault, a feeder reaches 109% of its no-event peak. If the later is called first, the earlier is admitted 0.25, and the feeder stays at 99.8%.
- **Cause:** The first is sized with no regard to the second, and [the second's ceiling holds from the end of the first](../what-a-recovery-looks-ahead-to.md#what-binds-now).
- **Fix:** None was tried.
- **At 2a84f1a9:** The same file is admitted 0.22 and 0.40, and reaches 97.6%. Its larger feeder alone reaches about 101%, and 97.5% if the servers have known it for two hours longer. Which change halved the first offer was not traced.
- **Test:** None, since `rebound sim run experiments/inturn/two-calls-in-order.yaml` takes nearly four core-minutes. With 250 or 300 homes it reached 105 and 101%, which chance can give
