# A cancel did little for homes that had moved out of scope

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** They were held off for 134 of the last 149 minutes.
- **Cause:** Their recovery was left to a planner that had no order there.
- **Fix:** The reconciler paces it wherever no planner has the event.
- **Test:** `TestCancelFollowsAHomeOutOfItsEventsScope` in internal/decide/owner
