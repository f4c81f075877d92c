# The test of retries failed whenever its drain moved the control group's leader

- **Status:** fixed
- **Found by:** that test, at 694f2a2
- **How it showed:** A retry got 503, "cannot tell which came first", where the test wanted 409. Under heavy load 8 runs of 24 met it.
- **Cause:** The test was wrong. A leader that began after a request's first attempt cannot place it, and the API may then answer 503. The first guess was that the 503 would pass; it lasts for that request, which must be sent again as a new one.
- **Fix:** The test takes that one refusal, on three routes at most, and requires a further retry to get it too. Nobody else has yet checked the new test by planting errors.
- **Test:** `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/cluster/server
