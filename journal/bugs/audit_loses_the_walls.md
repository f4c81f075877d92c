# The weather audit diverged as preheating began

- **Status:** fixed
- **Found by:** tracing calm night 31015 in the review of b74b1ce9
- **How it showed:** With no fault, a feeder of modulating heat pumps reached 116% of its no-event peak while it was preheated. For an hour the audit found weather from 21 °C colder to 24 warmer, and the ceiling followed it.
- **Cause:** Such units hold their rooms still, so the first plans bring all the evidence at once. Two steps of the fit took the crowd's quick response from 0.041 to its lower bound, where a house has no walls. The fit did not come back from there.
- **Fix:** One step may take at most a quarter off a house's first response. The weather then stays within 2.1 °C. [Wider damping](../steadying-the-audit.md) was worse, and a smaller swing remains.
- **Cost:** None was measured. Runs in which the bound is never met are unchanged.
- **Test:** `TestPreheatingInvertersMakesNoNewPeak` in internal/verify/sim/virtual, which gave 115.7% before
