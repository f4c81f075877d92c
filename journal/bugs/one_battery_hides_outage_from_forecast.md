# One battery hid an outage from the pickup forecast

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It forecast 121 kW, and the feeder drew 228.
- **Cause:** One device in touch outweighed a meter that read nothing.
- **Fix:** A dark meter decides, and the silent devices date the outage.
- **Test:** `TestABatteryInTouchHidesNoOutageFromThePickupForecast` in internal/decide/owner
