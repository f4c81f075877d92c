# One server that kept standing still blocked all changes

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It led the control group, dropped every request, and health said healthy.
- **Cause:** The others grew patient with it and handed it groups.
- **Fix:** A server that keeps standing still says so in its beacon. It then hands its groups on, gets no extra patience, and is named in health.
- **Test:** `TestAServerThatKeepsStandingStillLeadsNothing` in internal/verify/sim/cluster
