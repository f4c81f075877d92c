# Rows of the record changed after they had been read

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A release became a refused one, and a call gained its answer.
- **Cause:** The row was written with the request, and completed in place.
- **Fix:** It waits in the replicated state, and joins the record with its outcome. So each request still has one row, but none while its shard has not answered.
- **Test:** `TestNoRowOfTheRecordChanges` in internal/state/control/requests_test.go
