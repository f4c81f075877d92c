# History older than 28 days was counted as used
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** 60 days gave `readings: 1440`, though 672 were looked at.
- **Cause:** Nothing was said of what lay outside the learned hours.
- **Fix:** Such readings are `too_late`. A meter's are counted exactly. A device's are counted in the intervals that its transformer's series share, so too few are named if it is read more often than the rest.
- **Test:** `TestHistoryThatIsInNoLearnedHourIsNamed` in internal/decide/forecast/other_test.go
