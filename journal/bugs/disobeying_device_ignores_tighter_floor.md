# A device that disobeyed ignored a tighter floor

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A hub kept a thermostat at 19 °C after a floor of 20 had been confirmed, because its power sensor also counted a fan.
- **Cause:** The hub left every plan with caps unanswered for such a device.
- **Fix:** It takes one that has the same caps and a tighter floor.
- **Test:** `TestADeviceThatDisobeysTakesATighterFloorButNoOtherCaps` in internal/hub/steward
