# The report of a day's second event is off after a night setback
- **Status:** open (the error is a third smaller, and still fails the guard)
- **Found by:** the review of 83ba994
- **How it showed:** `morning-and-evening` was 0.198 kW a home off, where 0.095 is allowed.
- **Cause:** Without the setback the error is 0.079, and without the first event 0.066. The setback leaves thermostats switching together for over twelve hours, and its twin was dropped after eight. The first event then shifts their cycles, and the baseline copied the shifted ones.
- **Fix:** A twin lasts sixteen hours, and a shifted cycle adds no luck to a baseline for twelve. That leaves 0.133. Damping the twin less gave only 0.129. Keeping the shifted cycle out of the feeder's forecast too raised `late-call`'s rebound by two points, and was undone.
- **Test:** `TestAnEarlierEventsEchoIsNoPartOfTheNextBaseline` in internal/decide/forecast/echo_test.go; `TestGuardsHoldInEveryKindOfScenario` with `-kinds`, in internal/verify/sim/virtual, where it is a known failure
