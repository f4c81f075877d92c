# Baseboards behind hubs can add load in a quarter hour of their cut

- **Status:** fixed
- **Found by:** checking the estimate on the fleet of drawn night 7201, asked for all that it had from 17:00 to 20:00
- **How it showed:** 69% of its 1,300 homes have baseboards in three rooms. All are behind hubs, with thermostats that read in whole °F, at -6 °C. It was promised 0.47 kW a home and gave 0.53 on average, but drew 0.74 *more* than with no event in its worst quarter hour. 400 such homes gave 0.33 for a promise of 0.77.
- **Cause:** We guessed that the rooms fell into step. In the 400, they gave 1.0 to 1.5 for 95 minutes, for an aim of 0.97, and had no heat left for the last 25. Steering foresaw that surplus by the minute, but was forbidden to trim a heater behind a hub. That was supposed to be too slow, and had never been measured: such a heater is at its full draw in a turn's second minute, like any other.
- **Fix:** They are trimmed. The worst quarter hour of the 400 is 96% of the promise, and so is that of 1,040. Night 7201 as it is drawn today, asked for all that it has from 18:00, added no load either before or after: it is promised 0.31 and gives 0.57 at worst. So the quarter hour that was first seen was not reproduced.
- **Test:** `TestBaseboardsBehindHubsKeepTheirPromiseToTheEnd` in internal/verify/sim/virtual
