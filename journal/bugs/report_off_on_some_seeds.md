# On some seeds the report is still 0.1 kW a home too high

- **Status:** fixed
- **Found by:** seeds that no choice was made on, after baselines were made to follow walls
- **How it showed:** Seed 11 of `all-strips` was off by 1.65 times what is allowed in one quarter hour, and seed 11 of `two-events` by 1.71 in its second event.
- **Cause:** In `two-events`, which no server sees, heaters that had long been free were booked at their mean draw. But the planner gives the first turns to those that it expects to be on. In `all-strips`, relays overstate their watts by about 5%, which lifts the report by about 30 W a home. After six hours the meters put that at 2%, give or take 2, so nothing is corrected.
- **Tried first:** A heater that was unheard for two hours before a cut has its thermostat run through the gap, which takes about five times the work of filling it. On ten seeds that no choice was made on, the worst quarter hour of the second event fell from 0.064 to 0.051 on average, and of the first from 0.067 to 0.048. Two of the ten still fail, at 0.08, where three did, at up to 0.11. Nothing was changed for `all-strips`, where two seeds of six fail.
- **Fix:** Meter readings are compared ten minutes apart, not three. A run tends to end in a defrost, and the next to begin in the rest of it, so the switches alone showed the strips' watts too often. The meters now put the relays 6 to 9% high. See [mirrors](../mirrors.md).
- **Test:** `TestTheReportOfASecondCutThatNoServerSawIsTrue` and `TestTheReportOfStripsIsStillOff` in internal/verify/sim/virtual
