# The report of a day's second event was off after a night setback

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `morning-and-evening` was 0.198 kW a home off, where 0.095 is allowed.
- **Cause:** The setback leaves thermostats switching together for over twelve hours, and its twin was dropped after eight. The first event shifted their cycles, and the baseline copied the shifted ones. And a cut's first 40 minutes were taken to show a common error in capacities, which then bent the weather by up to 1 °C.
- **Fix:** A twin lasts sixteen hours, and a shifted cycle adds no luck to a baseline for twelve. That left 0.133. A cut no longer measures capacities, which leaves 0.03 to 0.06 on three seeds.
- **Test:** `TestAnEarlierEventsEchoIsNoPartOfTheNextBaseline` in internal/decide/forecast/echo_test.go; `TestGuardsHoldInEveryKindOfScenario/morning-and-evening` in internal/verify/sim/virtual
