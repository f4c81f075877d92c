# An ended order drops a cut that was called in a pickup

- **Status:** fixed
- **Found by:** an independent trial of bf657c37
- **How it showed:** 29 kW were promised in a pickup. The protection order was then ended, and the first quarter hour gave 6.
- **Cause:** The promise counted on a takeover, which needs the order.
- **Fix:** A device in a pickup counts only once its schedule has ended by itself and its home has had five hours to warm up. The schedule's end alone was not enough: 20 kW were promised four hours ahead, and 11 given.
- **Cost:** Such a call is [refused again](pickup_refuses_tomorrows_call.md) until plans have taken over.
- **Test:** `TestAPromiseInAPickupNeedsNeitherTheOrderNorAtShortNoticeTheLinks` in internal/decide/owner
