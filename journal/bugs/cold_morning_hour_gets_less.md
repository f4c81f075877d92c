# On a cold morning, one hour is offered less than two

- **Status:** open
- **Found by:** the example in [The week ahead](../../docs/week.md#by-temperature), on the practice fleet during a cut
- **How it shows:** Firm kW from 06:00, by length:

  | | 30 min | 1 h | 2 h | 3 h |
  |---|---|---|---|---|
  | -14 °C | 472 | 401 | 447 | 398 |
  | -15 °C | 494 | 365 | 449 | 379 |
  | -16 °C | 482 | 320 | 400 | 349 |

  The hour's figure is unsteady too. At -15 °C it was 338, 391 and 365 kW within ten minutes, while two hours stayed within 3 kW.
  On 60 new homes at -18 °C, one hour gets nothing and two get 27 kW.
- **Cause:** Traced on the 60 homes only. For one hour, the simulation leaves 3.3% of them cold at every depth from nothing to 45%, against a bound of 2.4%. Easing a short cut lets no home off, so it seems to be the holding through the morning's peak that chills them, and the search gives up the whole depth in vain. A mend must leave those homes out.
- **Test:** `TestOnAColdMorningOneHourStillGetsLessThanTwo` in internal/verify/sim/virtual
