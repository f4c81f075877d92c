# The client's own retry undid a later exclusion and freeze

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Two commands got 503 from a server that was cut off, and repeated themselves elsewhere after another operator's changes were confirmed.
- **Cause:** Each attempt was stamped as it arrived, as if it were new.
- **Fix:** Every attempt carries its age, and is stamped as of the first. [A request's place](../a-requests-place.md) has the design. A late request costs a second log entry. A program that retries without the header is guarded only from each attempt's arrival.
- **Test:** `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/server/everychange_test.go, `TestARetryKeepsItsPlaceThroughAChangeOfLeaderAndARestart` in internal/server/retries_test.go, and `TestARetrySaysHowOldItIs` in client/attempt_test.go
