# A home that was excluded in an outage waited for the next look

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It had no heat for 13 minutes after power returned, and never showed as outstanding.
- **Cause:** `Unmet` did not count a schedule as a hold, so nothing lifted it.
- **Fix:** One set of functions in state/shard/holds.go says how a plan can hold its device, and counts schedules. A silent device counts as possibly being in a power cut.
- **Test:** `TestAnExclusionInAnOutageIsOutstandingUntilPowerReturns` in internal/decide/owner
