# An upgrade forgot which homes had been released

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Six homes released under 1bad0f5 were not marked in settlement, and their neighbours lost 12% of their credit.
- **Cause:** The conversion left `ReleasedUntil` at zero.
- **Fix:** It is set where a device's newest plan is the empty one of a release.
- **Test:** `TestReleasesAndCancelsOutlastAnUpgrade` in internal/cluster/migrate
