# A hub's restart puts a car's deadline off

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The ten hours began again.
- **Cause:** A charger that had yet to speak read as empty, which erased the visit.
- **Fix:** It reads as untold, which changes nothing.
- **Test:** `TestACarIsChargedInTime` in internal/hub/steward
