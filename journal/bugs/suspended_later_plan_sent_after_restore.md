# After a restore, a device can be sent a later plan of a suspended event before its withdrawal

- **Status:** open. Holding back later plans too was tried again, and left four seeds of about 800 with cuts that were not withdrawn
- **Found by:** `TestRestores`, in 1 of about 2,000 fresh seeds
- **How it showed:** A device held a plan for one suspended event, and had never been sent its next, which also served another. The restored cluster sent that, and withdraws it once it is answered. If the link fails in between, the home makes the later cut too.
- **Cause:** A withdrawal waits for the answer to an unanswered plan, so the owner holds back only first plans.
- **Fix:** None yet. The reconciler would have to withdraw beside a plan that is never answered.
- **Test:** `TestASuspendedPlanIsStillSentToADeviceThatHoldsAnEarlierOne` in internal/decide/owner, which is expected to fail
