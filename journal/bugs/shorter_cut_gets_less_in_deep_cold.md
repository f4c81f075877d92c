# In deep cold, a short afternoon cut is offered less than a long one

- **Status:** fixed
- **Found by:** `rebound capacity` on the practice fleet of 310 homes
- **How it shows:** Firm kW, by length:

  | | 30 min | 1 h | 2 h | 4 h | 6 h |
  |---|---|---|---|---|---|
  | -15 °C from 06:00 | 385 | 479 | 456 | 285 | 141 |
  | -20 °C from 16:00 | 57 | 86 | 116 | 118 | 120 |
  | -25 °C from 16:00 | 13 | 15 | 19 | 24 | 37 |
  | -25 °C from 06:00 | 64 | 57 | 41 | 19 | 14 |

- **Cause:** Homes must be warm six hours after a cut, so `roomAfter` in allocate/enlist.go counts a transformer's room only for some hours from the cut's end. After 17:00 those are the evening's peak. After 20:00 they reach the night's room.
  At -25 °C all 16 transformers are limited by room for one hour, which is why the figures are so small. Two feeders hold no device at any length, and the third holds 28, 42 and 86 of 253 for one, two and four hours. No cut was eased, so the search has no part in that.
  On a roomier feeder of 160 homes the search adds a dip: 62, 34 and 60 kW. For two hours the cold share stays just over its bound of 2.4% as the depth falls, so the search gives up over half of it.
  The first row was not traced.
- **Why it is open:** Offering the long cut's figure for the short one would promise a recovery by 23:00 on room that comes later. Lowering the long one's would admit less than can be delivered.
  A mend must let a transformer with no room lend the little that its homes may keep, and show that this adds no overload.
- **Fix:** Transformers with no room for turns [pause their homes](../limits-in-the-cold.md). One hour then got 129 kW, and four 67. No rule forces that order.
- **Test:** `TestInDeepColdAShortCutGetsNoLessThanALongOne` in internal/verify/sim/virtual
