# Preheated homes that are freed at once pass their feeder's rating

- **Status:** fixed
- **Found by:** the independent test of that rule
- **How it showed:** Four feeders of 40 homes, rated 112 kW, reached up to 124 after a cancel, and together 125% of their no-event peak.
- **Cause:** The rule that [frees them where there is room](preheated_homes_held_with_room_to_spare.md) allowed a section nothing for chance, and excused small ones from the no-event peak.
- **Fix:** Every section needs room under its ceiling and its limits, with chance allowed for.
- **Test:** `TestPreheatedHomesAreFreedAtOnceOnlyWhereThereIsRoom` in owner
