# A thermostat that took a withdrawal straight after a reset was held in its override
- **Status:** fixed
- **Found by:** the limits of [an earlier fix](cancel_holds_overridden_home_that_forgot.md)
- **How it showed:** In the owner's test rig, it followed the withdrawal with 511 minutes of its override to go.
- **Cause:** A device was found to have forgotten only if it denied an acknowledgement for 45 seconds. One that acknowledged a new plan first never did.
- **Fix:** A device that reports following a plan, later than an override that it told of and before that ends, is sent a plan with no caps. It can be held for up to two minutes first.
- **Test:** `TestACancelHoldsNoOverriddenHomeThatWasResetUnannounced` in internal/decide/owner
