# An order's end freed cold homes whose recovery protection had taken over

- **Status:** fixed
- **Found by:** a trial of [the rule](../one-limit-for-every-plan.md) that caused it
- **How it showed:** Transformers of 41 kW reached 54.
- **Cause:** Their plans no longer named the event, so they were ended within two hours like any others.
- **Fix:** Homes that are still cold from a cut keep their turns, and leave from four to eight hours after it.
- **Test:** `TestAnOrdersEndDoesNotCutARecoveryShort` in internal/decide/owner
