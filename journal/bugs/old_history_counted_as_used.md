# History older than 28 days was counted as used
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** 60 days gave `readings: 1440`, though 672 were looked at.
- **Cause:** Nothing was said of what lay outside the learned hours.
- **Fix:** Such readings are `too_late`. They are counted in the intervals that a transformer's series share, so fewer are named where one series is finer than another.
- **Test:** `TestHistoryThatIsInNoLearnedHourIsNamed` in internal/decide/forecast/other_test.go
