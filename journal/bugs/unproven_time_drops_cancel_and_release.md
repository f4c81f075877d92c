# On an unproven time, a cancel was "unchanged" and a release found no plan, in mid-cut
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** All servers restarted on clocks 12 hours ahead, with links down. Both requests were answered as having nothing to do, and the homes stayed held.
- **Cause:** Both were judged by the clocks alone. So was the count of outstanding homes.
- **Fix:** They are judged by the earliest that the time can be, under [one rule for an unwitnessed time](../unwitnessed-time.md). On right clocks, a cut that ended during the outage can then still be marked cancelled, and a release is dated early by the outage and up to 8 minutes.
- **Test:** `TestAReleaseOnAnUnwitnessedTimeFindsThePlan` and `TestAnExclusionOnAnUnwitnessedTimeIsOutstanding` in internal/decide/owner
