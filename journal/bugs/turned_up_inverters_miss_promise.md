# Inverters that were turned up miss their promise

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Two residents in five raised their setpoints by 2 °C before a call. The worst quarter hour gave 63 to 69% of the promise.
- **Cause:** The forecast ran such a unit flat out to the top of a deadband. It truly eases off a degree before its setpoint, so the cut's second hour had less load to take than was promised.
- **Fix:** A modulating unit's twin follows the same control loop as its mirror. Three virtual seeds give 95 to 102%.
- **Test:** `turned-up` in `TestPromisesOfStreetsThatOnceMisledThem`, in internal/verify/sim/virtual
