# An event expected its full kW of plans that never arrived
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 25 minutes after all links failed, 100 kW were still expected of 0 armed homes.
- **Cause:** An unanswered plan counted until its last minute for adoption, which for a first plan is about the start.
- **Fix:** A device that leaves a plan unanswered for five minutes is unavailable, and only the plan that it acknowledged is expected of it. `booked_kw` leaves it out.
- **Test:** `TestNothingIsExpectedOfPlansThatGoUnanswered` in internal/decide/owner/silence_test.go
