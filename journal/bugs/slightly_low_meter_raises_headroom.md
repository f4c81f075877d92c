# A meter that reads a few percent low can raise headroom by more than the reserve

- **Status:** open where a transformer's meter is the only measure of its load. With house meters too, what they show beyond it is kept under the limit (`TestHouseMetersShowThatATransformersMeterReadsLow`)
- **Found by:** seeds 300 to 599 of `TestCorruptDataRaisesNoHeadroomAndIsNamed`
- **How it showed:** On 4 seeds, meters that read 2%, 2%, 9% and 16% low raised headroom by up to 1.2 kW more than the reserve. It is commoner and larger on tight transformers. Of 400 with limits of 54 to 70 kW, whose meters began to read up to 20% low, 110 showed it, by up to 7 kW.
- **Cause:** A transformer that would pass its limit anyway keeps only 1.5% of it in reserve. What its devices are given is then bounded by what they would draw with no event, which no meter's level moves, and by the limit less the metered load, which it does. Devices misjudge their own watts by more than 2%, so they cannot show such a meter to be wrong.
- **Fix:** None. A meter that is low by as much as the load is above its usual gives the readings of a sound one on an ordinary evening. Only a reserve that never shrinks covers that, and then the homes cannot catch up. Each cure below also kept 2% of the limit, not 1.5%, which alone mends the two seeds at 2%.

  | Tried | Of the 400 | Of the 4 seeds | Mean minutes to recover in `electric-cars` over 7 seeds, and how many passed 360 |
  |---|---|---|---|
  | Nothing | 110 | 4 | 359; 2 |
  | No lull earns room under the limit | 68 | 0 | 369; 4 |
  | A lull earns less, the quieter the street | 74 | 2 | 367; 6 |
  | None after an unexplained step down | 66 | 2 | 366; 3 |
  | As the first, but homes may always draw 0.7 of a swing above their mean | 76 | 1 | 369; 5 |

  The lull and the margin were then tried apart, on 160 such transformers. Neither is worth its price.

  | Tried | Of the 160; worst | Of the 4 seeds | `electric-cars`, mean minutes over 3 seeds | `deep-cold` at 0.004, firm kW a home |
  |---|---|---|---|---|
  | Nothing | 31; 4.8 kW | 4 | 361 | 0.691 |
  | No lull of up to a quarter of the load earns room | 21; 4.4 | 3 | 366 | 0.685 |
  | A tolerance of 2.5% of the limit | 27; 4.8 | 2 | 361 | 0.647 |
  | Both | 15; 4.4 | 1 | 372 | 0.645 |

  What is left needs a second measure of the same load, such as the sum of the homes' own meters.

- **Test:** `TestCorruptDataRaisesNoHeadroomAndIsNamed` in internal/decide/planner, whose `slightlyLow` are expected to fail
