# One weather point in the year 6053 stopped every server for good

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Each panicked as it applied the entry, and again at every start.
- **Cause:** The end of its span overflowed a minute's 32 bits.
- **Fix:** The feed refuses a year outside 1971 to 2200, and so does the command as it is applied.
- **Test:** `TestWeatherWithAWildDateIsRefused` in internal/state/control/requests_test.go
