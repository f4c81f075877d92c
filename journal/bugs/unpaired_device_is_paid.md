# A device whose hub was stopped is paid

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A home that was held for two minutes of 60 got 0.7 to 1.2 kWh, where held homes got 1.2.
- **Cause:** Settlement filled the silence from the plan, whatever the last report said.
- **Fix:** A stopping hub declares *GivenBack*. That, or normal running under a cap, makes the silence count at the baseline.
- **Test:** `TestADeviceThatNoHubHeldEarnsNothing` in internal/decide/settle
