# With no server up through two cuts, the second is reported 0.15 kW a home low
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `two-events` reports 0.61 where the truth is 0.77. With the servers up its error is 0.035.
- **Cause:** The first guess was the echo of the first cut, which no total shows. It was that the servers were lost before the event's first totals were committed.
- **Fix:** See [that bug](outage_after_call_settles_on_estimates.md).
- **Test:** `TestGuardsHoldInEveryKindOfScenario` with `-kinds`, in internal/verify/sim/virtual
