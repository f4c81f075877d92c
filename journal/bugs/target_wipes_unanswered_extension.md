# A target wiped out an extension that was being answered

- **Status:** fixed
- **Found by:** `TestRivals`, in code that was never released
- **How it showed:** An extension was confirmed on 6.5 kW, its event's target was lowered, and the extension got nothing.
- **Cause:** The partitions had booked the extension, but the control group had yet to hear of it. A lower target kept only what that knew of.
- **Fix:** A target waits until its event's extensions have been answered.
- **Cost:** It may wait as long as an extension takes.
- **Test:** `TestRivals` in internal/verify/sim/cluster
