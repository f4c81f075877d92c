# The house-meter feed answered before it stored

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A failover lost up to five minutes of readings that had been accepted.
- **Cause:** A save costs a whole section, so the feed left it to a timer.
- **Fix:** Every request is answered once its sections are committed. Requests that come while a save is on its way share the next. The cost is a commit, and a patch of each section touched, for each request that comes alone.
- **Test:** `TestHouseMetersThatWereAcceptedOutlastTheOwner` in internal/decide/owner
