# Devices that had lost their plans were still counted as held
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Eight of 20 thermostats said so and heated, and their transformer carried 67 kW on a limit of 51.
- **Cause:** A fault made a device silent, and a silent device is taken to follow its plan.
- **Fix:** The owner commits that such a device is astray, and it is charged as overriding until its plans end or it returns to them. So are devices that ignore plans or keep a wrong clock. Its booked minutes are not freed, which costs its neighbours some warmth.
- **Test:** `TestADeviceThatLosesItsPlanIsChargedAsOverriding` in internal/decide/owner/past_test.go
