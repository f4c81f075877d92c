# A water heater at 120 °F is never held

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It acknowledged a plan, heated on, and was said to disobey.
- **Cause:** The setpoint that would hold it was above its own.
- **Fix:** It offers no cut, its heating is a floor run, and `status` names the setting to change.
- **Test:** `TestATankIsToldAsItIs` in internal/hub/steward
