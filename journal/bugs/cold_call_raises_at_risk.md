# With no fault, a cold call raised `at_risk` on a third of transformers

- **Status:** fixed
- **Found by:** a trial on real servers: 2,000 homes at -18 °C, asked for 1.5 kW a home
- **How it showed:** A minute after the call, 33 to 43 of 100 transformers had the critical alarm, for 136 to 253 kW in all. It came back with later rounds.
- **Cause:** Each round added the catching up of its ideal plans to the committed reserve, on top of turns that were already booked. Those plans had yet to be granted, so a home counted twice: for its old turn, and for the catching up that would replace it. And the ledger's second bound had already fitted those turns beside catching up at rated power.
- **Were they at risk?** They were the streets that pass their limits with no event. With every link lost 20 s after the call, those with the alarm were over for 62 minutes each, against their twins' 79, and peaked at 103% of the limit against 107%. With links lost after 60 s it was 110 minutes against 91, and 107% against 108%. So they made no higher peak. The longer time is that of [links lost between waves](links_lost_between_waves.md).
- **Fix:** Expected catching up takes only the room that booked turns leave, unless it comes of an override or a release, or the second bound is passed. It still keeps new grants out. No transformer has the alarm in the first 15 minutes, and at most 6 in the next 30, for 1 kW in all, as forecasts move.
- **Cost:** With links lost between waves, the time over the limit was 113.0% of the twins' over six runs, against 111.8% before.
- **Not chosen:** Reserving only what both the old and the new plans would catch up left 29 alarms. Reserving nothing cleared them too, but lets a wave grant turns where the next would free homes.
- **Test:** `TestAColdCallPutsNoTurnAtRisk` in internal/verify/sim/virtual
