# A room with a coarse sensor is preheated too far

- **Status:** open
- **Found by:** `TestGuardsHoldInEveryKindOfScenario/preheated-rooms`, with `-kinds`
- **How it showed:** One room of about 12,000 was heated just over 1.5 °C above its setpoint, which breaks the promise of comfort. `rebound sim run scenarios/preheated-rooms.yaml --until 'd1 14:50' --out out` shows it in 40 s, for `h1145-heat3`.
- **Cause:** That room got a boost of 0.79 °C, and the five others of its home, whose thermostats are alike, 0.53. So its crest had been learned a quarter degree too low, which is one step of its sensor.
  `highestCrest` adds half a step to the highest reading. Probably a reading taken once a minute also misses the top of the swing, and after one or two stops that is not made up for.
- **Not tried:** Adding a whole step until several stops agree, or a minute's rise. Either lessens the boost of other rooms with coarse sensors, so measure `cold-week` with it.
