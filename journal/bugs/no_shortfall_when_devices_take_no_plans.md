# An event expected its full kW of devices that took no plan
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With 0 of 200 homes armed, 160 kW were booked and expected, with no shortfall.
- **Cause:** Any device that reported was taken to follow the plan that it was sent, and the next one.
- **Fix:** A device that leaves a plan unanswered for five minutes is unavailable, and only the plan that it acknowledged is expected of it. `booked_kw` leaves it out.
- **Test:** `TestNothingIsExpectedOfPlansThatGoUnanswered` in internal/decide/owner/silence_test.go
