# Protected houses learned nothing, and an event on top passed its ceiling

- **Status:** fixed
- **Found by:** giving northmere a protection order five minutes into its run
- **How it showed:** Feeder rebound was 103 to 106.6%, against 101% with no order, and `reported` failed on some seeds.
- **Cause:** A house took no lesson while any plan held it. So protected ones never learned how much heat they store, and when the cut cooled them faster than their models said, that passed for 1.3 °C of wind. The baseline rose by 5%, and the ceiling with it.
- **Fix:** Houses learn under plans that serve no event. On 1,200 homes the rebound fell from 104.9 to 100.8%, and firm kW rose from 1.12 to 1.18.
- **Test:** `TestAnEventOnTopOfANewOrderPassesItsGuards` in internal/verify/sim/virtual
