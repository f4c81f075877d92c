# Withdrawals in a freeze carried a floor under 12 °C

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 24 of 25 plans had 10.5 °C.
- **Cause:** They copied the old plan's floor.
- **Fix:** Every plan's floor is bounded by the latest setpoint as it is issued.
- **Test:** `TestNoPlanIsIssuedWithAFloorUnderTwelveDegrees` in internal/decide/owner
