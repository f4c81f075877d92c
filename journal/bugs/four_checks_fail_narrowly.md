# Four checks that passed at 582dc6fa now fail

- **Status:** open
- **Found by:** the project's own tests
- **How it showed:** `night-event` reaches 103.6% of its peak, and a cut on the next morning 103.7%, where the guard is 103. `rough-night` adds overload to 3 transformers of 141, where 2 were known. With strips, a report is 0.071 kW a home out, against 0.07.
- **Cause:** The last came with the mend of the weather's audit, and read 0.068 before. The others are not traced. Each has an open bug of its kind, and passes or fails as unrelated rules change (K69).
- **Fix:** None yet. With experiments/unfinished/margins.patch the first three pass, but `all-electric` and the tests of an amended and a cancelled event fail.
- **Test:** `TestACutOnTheNextMorningMakesNoNewPeak`, `TestTheReportIsTrueOfStrips` and the two scenarios in internal/verify/sim/virtual are expected to fail, by no more than this
