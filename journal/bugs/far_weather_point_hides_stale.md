# One weather point with a mistyped year kept a forecast from ever being stale

- **Status:** fixed
- **Found by:** a lead in the review of 83ba994
- **How it showed:** With the feed stopped, the zone was not named, and no headroom was held for a cold night.
- **Cause:** A forecast's reach was that of its last point, however long the gap before it.
- **Fix:** The reach ends at a gap of two weeks.
- **Test:** `TestMissingAndStaleWeatherIsNamed` in internal/decide/forecast
