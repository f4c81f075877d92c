# Homes at their limit are not paid for all of an emergency cut

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** They gave 19.0 kWh, and were paid for 14.6.
- **Cause:** Their plans were said to serve the event that spared them too, and it took part of the credit.
- **Fix:** From format 6, the events that a plan is said to serve are exactly those that count its home.
- **Test:** `TestAShedTakesHomesThatAreAtTheirLimitForTheEventAroundIt` in internal/decide/owner
