# After an upgrade, any request under an old id counted as the retry

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A cancel under the id that an extension had used before an upgrade from 1bad0f5 was answered as done, and did nothing.
- **Cause:** The first three releases' fingerprints cannot be converted, so none was checked.
- **Fix:** The request is compared with what the first one left in its event or in the record. Two deratings of one transformer by a percentage cannot be told apart, since the record has only the result.
- **Test:** `TestAnEarlyReleasesRequestIDIsKnownOnlyToItsRetry` in internal/cluster/migrate
