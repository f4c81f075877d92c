# The time could be moved under protection with no force

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With 20 homes taking turns, a `set-time` that was 12 hours out got 204.
- **Cause:** The rules of time knew only events.
- **Fix:** Events and orders both count as plans that may be in force.
- **Test:** `TestPlansMayBeInForceUnderAnOrderOfProtection` in internal/state/control
