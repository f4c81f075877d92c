# A medical home's last plan kept the cut's fallback

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With no clock it would have been rationed for 16 hours.
- **Cause:** A withdrawal copied the fallback.
- **Fix:** It is cleared for an excluded home, and shortened with the plan for others.
- **Test:** `TestMedicalHomeGetsNoCapAndNoFallback` in internal/decide/owner
