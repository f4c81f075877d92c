# A sensor's blip blocked new plans

- **Status:** fixed
- **Found by:** the independent test of the fixes to the hub and protection
- **How it showed:** After five seconds with no temperature, a hub ignored plans until a cap applied.
- **Cause:** A lost sensor set the same latch as disobedience.
- **Fix:** It is a fault only while it lasts.
- **Test:** `TestASensorThatComesBackEndsTheFault` in internal/hub/steward
