# With no server up through two cuts, the second is reported 0.15 kW a home low
- **Status:** open (traced, and not mended)
- **Found by:** the review of 83ba994
- **How it showed:** `two-events` reports 0.61 where the truth is 0.77. With the servers up its error is 0.035.
- **Cause:** Each device has one total for twelve hours, which is shared out by its plan and its model. The likely error is the echo of the first cut in the homes that it has let go, which no total shows.
- **Fix:** None was found: devices keep no readings by the minute.
- **Test:** `TestGuardsHoldInEveryKindOfScenario` with `-kinds`, in internal/verify/sim/virtual, where it is a known failure
