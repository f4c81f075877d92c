# Habits are an hour out for some days after the clocks change

- **Status:** open (no fix was built)
- **Found by:** the review of 83ba994
- **How it showed:** The second morning's warm-up is still foreseen at the old hour. Baselines are right, since they follow the setpoints that are reported.
- **Cause:** Habits are kept in UTC, and the servers know no time zone.
- **Fix:** None. A time zone for each weather zone would mend it exactly, but is a new setting. The shift could be inferred from setpoints that change an hour early or late, but a first weekend looks the same, and a fleet with no schedules shows nothing.
- **Test:** `TestHabitsAreKnownToLagAChangeOfTheClocks` in internal/decide/forecast/habits_test.go, which fails once it is mended
