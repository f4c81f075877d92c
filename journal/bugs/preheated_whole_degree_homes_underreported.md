# Preheated homes that read in whole degrees are underreported

- **Status:** open
- **Found by:** the independent test of 582dc6fa
- **How it showed:** In level weather, a preheated cut of 1.06 kW a home was reported as 0.91. In three virtual runs on later code it is 0.04 to 0.08 low, and its last quarter hour 0.21 to 0.30.
- **Cause:** The audit finds a warming of about 5 °C in the cut's second hour. Probably preheating leaves most rooms just above a step of their sensors, so that they cross it together, and then none does for an hour.
- **Fix:** None. Placing a room more exactly once its reading has moved made one seed of three better and two worse, and was not kept.
- **Test:** `TestPreheatedHomesThatReadWholeDegreesAreStillUnderreported` in internal/verify/sim/virtual, which is expected to fail
