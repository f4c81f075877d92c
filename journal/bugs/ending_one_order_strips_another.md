# Ending one order took away another's turns

- **Status:** fixed
- **Found by:** a trial of [the rule](../one-limit-for-every-plan.md) that caused it
- **How it showed:** In a freeze, none of 48 homes kept its turns for the evening's peak.
- **Cause:** Whole plans were ended if no turns were needed in the next two hours.
- **Fix:** They are ended only if the other orders need none at all. Otherwise they are planned again, once that is possible.
- **Test:** `TestAnOrdersEndLeavesTheTurnsThatAnotherNeedsLater` in internal/decide/owner
