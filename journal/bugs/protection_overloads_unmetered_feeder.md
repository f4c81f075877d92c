# Protection overloaded a tight feeder that had no meters

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** The time over the limit was up to 140% of that with no plans, and 6 transformers of 15 had added overload.
- **Cause:** Other load was guessed high, so turns withheld heat for no need. Homes made that up in the quarter hours that were given up, at a peak that was guessed high too.
- **Fix:** With no meter to trust, those quarter hours keep to the mean load and one turn, with every free heater counted as running. On three seeds each, as percentages of the twins' figures:

  | Limit, times nameplate | Time over, before | After | Energy over, before | After | Added overloads, before | After |
  |---|---|---|---|---|---|---|
  | 0.85 | 106 to 111 | 101 to 107 | 129 to 136 | 66 to 73 | 4 | 0 |
  | 0.95 | 132 to 140 | 58 to 68 | 144 to 162 | 29 to 36 | 6 | 0 |
  | 1.05 | 62 to 87 | 4 to 11 | 52 to 85 | 1 to 2 | 1 | 0 |

  At 0.85 the mean load itself is over the limit, so a level load is over for about as long, but by less. With meters, a level load raised the time over from 41% to 60% at 0.8, so it is not used there.
- **Test:** `TestProtectionAddsNoOverloadWithNoMeters` in internal/verify/sim/virtual
