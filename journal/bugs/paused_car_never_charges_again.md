# A paused car never charges again

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A charger that ends its session at 0 A gave nothing after the release.
- **Cause:** The hub never started a session.
- **Fix:** It starts one, and from then on gives that charger its least power in place of a pause.
- **Test:** `TestACarIsChargedInTime` in internal/hub/steward, and `TestAChargerThatIgnoresTriggersIsReadAndStarted` in internal/hub/ocpp
