# One wave of plans can book a new peak that only the next wave mends

- **Status:** open
- **Found by:** [the check after bookings](../the-check-after-bookings.md)
- **How it shows:** Of two sets of drawn nights, 10 of 80 and 4 of 40 fail `booked_peak`, most at 105 to 115%. It lasts a wave or a round, and the peak would come only if links failed in that time. The worst seen was 147%, for one minute, as a second cut came within reach of plans. A fleet with solar batteries reads 180% for the next morning, which may be an error of the model.
- **Cause:** A round works out whole plans, and the ledger takes them over several waves. A wave may have a cut and not yet the turns after it. A cancel's withdrawal keeps old plans' ends, which then fall together. Each wave is fitted to its transformer, and none to the feeder. Most cases were not traced.
- **Fix:** None yet.
- **Test:** Three tests in internal/verify/sim/virtual expect it, by `bookedPeakStill`. `TestGuardsHoldInEveryKindOfScenario` holds the named scenarios to their records
