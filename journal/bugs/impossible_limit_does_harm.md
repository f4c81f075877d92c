# A limit that could not be kept did harm

- **Status:** fixed
- **Found by:** a trial in which OpenADR took 0.49 kW for a substation that draws 500
- **How it showed:** No interface refused it. And on 220 homes that peak at 600 kW, any limit out of reach made things worse than no order:

  | Limit | Transformers' time over theirs, before; after | Feeder's peak, before; after |
  |---|---|---|
  | 330 kW | 218% of that with no order; 0% | 111%; 88% |
  | 66 kW | 297%; 0% | 110%; 89% |

- **Cause:** A share of the feeder's limit was given up as a transformer's limit is, a quarter-hour at a time. That gave up the transformer's limit with it, on every transformer at once.
- **Fix:** Every interface refuses a limit under a twentieth of the nameplates. A share that would leave homes cold is raised evenly towards the feeder's usual peak, by as little as will do. If that is over a quarter of the way, no home may be any colder for it. With half of the way, and with transformers lending each other their allowance, 6.1% of homes were cold in one run. In these two, 3.6% became under 1%.
- **Tests:** `TestALimitThatCannotBeKeptDoesNoHarm`, `TestALimitInMegawattsIsRefused`
