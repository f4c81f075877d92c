# Bright days in a history were taken for events

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `real-homes` failed `reported` on some seeds. Its batteries were credited 75 W a home that they would have supplied anyway.
- **Cause:** The sun stops heaters together, as a cut does. Those hours and the six after were left out, so the usual sun seemed weak, and batteries seemed to stop by the clock.
- **Fix:** An hour is a cut only if the rooms cooled.
- **Test:** `TestBrightDaysInAHistoryAreNoEvents` in internal/decide/forecast/baseline_test.go
