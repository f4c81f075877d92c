# Late weather was refused though no later feed had its hours
- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** Observations for past days got 409 after four forecasts for tomorrow.
- **Cause:** A zone kept four feeds, and folded all older ones into an entry with a recent index.
- **Fix:** A feed replaces those that it covers, and a zone keeps 256. The fold now matters only if that many different feeds overtake one request. It costs a few kB a zone.
- **Test:** `TestLateWeatherForOtherHoursIsTaken` in internal/state/control/zones_test.go
