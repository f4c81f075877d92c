# A cancel in a pickup left the cut in plans

- **Status:** fixed
- **Found by:** an independent trial
- **How it showed:** 45 minutes after the cancel, 53 of 60 plans still had the whole cut, with no alarm. Once that was mended, up to 8 of 20 kept it on a tight street, and no home there was taken over from its pickup.
- **Cause:** The homes counted as preheated, though an outage had left them cold. And a device whose withdrawal had no room was not taken over, because any plan from a planner counted as the answer to a cancel, even a copy of the old one.
- **Fix:** An outage that outlasts the preheating before it leaves none. Bookings [name their purpose](../permits.md), so a take-over no longer answers a cancel. Protection takes over a plan that has no cut left, and makes it afresh.
  On twelve streets, 19 or 20 of 20 homes were outstanding 80 minutes after the cancel, and none is now. Until plans take over, an hour after the power returns, a tight street's homes are still outstanding for lack of room. They follow their schedules then, and not the cut.
- **Test:** `TestACancelInAPickupTakesTheCutOutOfMostPlans` and `TestPlansTakeOverFromAPickupInTimeAndWithoutACancelledCut` in internal/decide/owner
