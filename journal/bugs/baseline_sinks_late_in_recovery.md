# Late in a long recovery, the baseline of inverters in heavy houses sinks

- **Status:** open in part
- **Found by:** drawn nights whose second cuts overshot, and whose feeders passed their peaks at night
- **How it shows:** With sensors of 0.1 °C or coarser, a cut that comes 11 hours after another is reported about 0.1 kW a home low, and is steered that much too deep. With backup strips, the baseline is a quarter low once homes have been freed, eight hours after the cut began. A holdout corrects the report, but not the forecast.
- **Cause:** The audit fits the last four hours afresh. When all of those are under plans, what its model lacks passes for warmer weather. Why it stays wrong after homes are freed is not traced.
- **Fix:** It rests from five hours after a cut's start until most homes are free. That mended calm night 5005, but keeps whatever error it had by then. [The journal](../sorting-wrong-reports.md#what-did-not-work) has three other attempts.
- **Test:** `TestACutAfterElevenHoursUnderPlansIsStillReportedLow` in internal/verify/sim/virtual, which is expected to fail
