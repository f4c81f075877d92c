# On a cold morning, one hour is offered less than two

- **Status:** open: it gets less
- **Found by:** the example in [The week ahead](../../docs/week.md#by-temperature), on the practice fleet during a cut
- **How it shows:** Firm kW from 06:00, by length:

  | | 30 min | 1 h | 2 h | 3 h |
  |---|---|---|---|---|
  | -14 °C | 472 | 401 | 447 | 398 |
  | -15 °C | 494 | 365 | 449 | 379 |
  | -16 °C | 482 | 320 | 400 | 349 |

  The hour's figure is unsteady too. At -15 °C it was 338, 391 and 365 kW within ten minutes, while two hours stayed within 3 kW.
  On 60 new homes at -18 °C, one hour got nothing and two got 27 kW. On 240, at -16 or -18 °C, three calls in four for one hour were refused.
- **Cause:** Traced on new homes only. An offer preheats every home, whatever depth it tries. They come through a short cut with heat to spare, and then call together, so the simulation leaves 3.3% cold at every depth from nothing to 45%, against a bound of 2.4%.
- **Fix so far:** Where the search keeps half of the depth or less, it is made again with no preheating, and the deeper cut is taken. That costs up to about ten more simulations, in such sections only.
  Of 128 offers on eight feeders, six were nothing, and none is now. The four calls are admitted with 0.70 to 0.95 kW a home, give 1.77 to 2.06, and fail no guard. They are too small for their feeder's rebound to be judged.
- **What is left:** The 60 homes now get 53 kW for one hour and 42 for two, but 47 and 82 when asked later. At -16 °C, 240 homes get 170 and 238. Which of the two lengths gets more is nearly a toss of a coin from seed to seed, so the test takes sixteen. Homes recover far better than the simulation expects of so short a cut.
- **Refused again, and mended:** Once [the ceiling came first](../ceiling-before-the-six-hours.md), one seed of 16 on 60 homes got nothing for an hour. Homes that were due lost their turns to chance swings, since a small feeder was sized with no play. It now has two heaters' worth, and no offer of 32 is refused.
  Over 16 seeds, 60 homes get 55 kW for an hour and 48 for two, and 240 homes 197 and 269. On the larger feeder, a middling depth leaves batteries shorter than a deep one does, since it holds no homes to make room. The search takes the strain to rise with the depth, and stops short.
- **Test:** `TestAnHourOnAColdMorningIsNotRefusedForItsPreheating` in internal/verify/sim/virtual, and `TestOnAColdMorningOneHourStillGetsLessThanTwo`, which is expected to fail
