# After a salvage, the ledger took its own plans for those that devices held

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The restarts that it showed were over an hour out.
- **Cause:** A booking that was never committed counted as known, and the next owner had used its versions.
- **Fix:** After a salvage or a forced gate only acknowledged plans are known, and devices are asked for any later one.
- **Test:** `TestAPlanThatWasNeverAcknowledgedIsNotKnownAfterASalvage` in internal/state/control
