# Baseboards behind hubs can add load in a quarter hour of their cut

- **Status:** open
- **Found by:** checking the estimate on the fleet of drawn night 7201, asked for all that it had from 17:00 to 20:00
- **How it shows:** 69% of its 1,300 homes have baseboards in three rooms. All are behind hubs, with thermostats that read in whole °F, at -6 °C. It was promised 0.47 kW a home and gave 0.53 on average, but drew 0.74 *more* than with no event in its worst quarter hour, which lay about half an hour into the cut. 400 such homes gave 0.38 for a promise of 0.77.
- **Cause:** Not traced. The rooms probably fall into step, since all are set back in the same minute and their air is light.
- **Test:** `TestBaseboardsBehindHubsStillDipFarBelowTheirPromise` in internal/verify/sim/virtual, which is expected to fail
