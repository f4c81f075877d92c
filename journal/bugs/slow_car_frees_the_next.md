# A slow car freed the next

- **Status:** fixed
- **Found by:** the independent test of the fixes to the hub and protection
- **How it showed:** After a 3.3 kW car, one of 7.2 kW charged through a cut, hours before it had to.
- **Cause:** It was due at the last car's speed, and that was latched.
- **Fix:** A car that proves faster is judged again.
- **Test:** `TestAFastCarIsHeldAfterASlowOne` in internal/hub/steward
