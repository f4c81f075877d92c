# If a leader died within seconds of the servers' start, a retry could get no clear answer

- **Status:** fixed
- **Found by:** `TestARetryKeepsItsPlaceUnderALeaderWithAnotherTime`, once on a busy machine; traced by the review of 046e874a
- **How it showed:** A retry that should be refused as a conflict got "cannot tell which came first". Nothing was changed.
- **Cause:** One peer made the time trusted, and a server then rested two seconds with the other's timer uncompared.
- **Fix:** A server does not rest while a peer within reach is uncompared.
- **Test:** `TestTimersAreComparedAsSoonAsAPeerComesWithinReach` in internal/cluster/host
