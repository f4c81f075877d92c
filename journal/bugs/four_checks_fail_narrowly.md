# Four checks that passed at 582dc6fa came to fail

- **Status:** fixed. All four are required to pass again, but the one with strips passes by chance
- **Found by:** the project's own tests
- **How it showed:** `night-event` reached 103.6% of its peak, and a cut on the next morning 103.7%, where the guard is 103. `rough-night` added overload to 3 transformers of 141, where 2 were known. With strips, a report was 0.071 kW a home out, against 0.07.
- **Cause:** Each seed sat near its bound, and moved as unrelated rules changed. Seeds 81001 to 81005 show no change from 582dc6fa to 48357e75, so the commits were not traced. Their means were 101.9 and 102.0% at night, 98.9 and 98.9% in the morning, 0.4 and 0.2 transformers, and 0.070 and 0.070 kW.
- **Fix:** The first three pass with the [margins in a recovery](../any-plan-may-be-the-last.md). The report then reads just under 0.070, by no change that was aimed at it: [its error is still open](strips_report_is_slightly_high.md).
- **Test:** `TestACutOnTheNextMorningEndsUnderTheEveningsPeak`, `TestTheReportOfStripsIsStillOff` and the two scenarios in internal/verify/sim/virtual
