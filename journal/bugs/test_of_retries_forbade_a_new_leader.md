# The test of retries failed whenever its drain moved the control group's leader

- **Status:** fixed
- **Found by:** that test, at 694f2a2
- **How it showed:** A retry got 503, "cannot tell which came first", where the test wanted 409. Under heavy load 8 runs of 24 met it.
- **Cause:** The first guess was that the test was wrong, and it was loosened. It was right: [the new leader misplaced the retry](retry_misplaced_by_new_leader.md).
- **Fix:** That is fixed, and the test is as strict as it was.
- **Test:** `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/server
