# After a restore, a device can be sent a later plan of a suspended event before its withdrawal

- **Status:** fixed
- **Found by:** `TestRestores`, in 1 of about 2,000 fresh seeds
- **How it showed:** A device held a plan for one suspended event, and had never been sent its next, which also served another. The restored cluster sent that, and withdraws it once it is answered. If the link fails in between, the home makes the later cut too.
- **Cause:** A withdrawal waits for the answer to an unanswered plan, so the owner holds back only first plans.
- **Fix:** Such a plan is held back whatever the device holds. If its whole withdrawal does not fit, the device is given a copy of the plan that it has, under a new version. That needs no room, and its answer rules the other out. A plan that was held back is sent once it is too late to adopt, so that it can be declined. One that also ends a hold which the device has for another reason is still sent.
- **Test:** `TestASuspendedPlanIsNotSentToADeviceThatHoldsAnEarlierOne` in internal/decide/owner
