# The forecast for closing a feeder was low, and ended early

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Its peak was up to 7% low. In the fourth hour, it was up to 15% low.
- **Cause:** Homes were cooled as if only their heaters were off. An outage also takes away the heat of lights and appliances.
- **Fix:** Each home loses 0.7 kW more. In seven outages, the peak is now from 5% low to 9% high, where it was from 7% low to 7% high. The worst quarter hour is out by 11% of the peak, where it was 14%. The two that are 9% high have unenrolled homes, or tanks and cars.
- **Test:** `TestWhatAFeederWillPickUpIsForeseen` in internal/verify/sim/virtual
