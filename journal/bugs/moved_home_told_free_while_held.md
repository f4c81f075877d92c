# A home was held after it was told that it is free of every event

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Homes moved to a feeder in recovery were held for up to an hour with no notice.
- **Cause:** A home could be booked only until the cut ended.
- **Fix:** A home that has been told that it is free is booked again if a recovery takes it.
- **Test:** `TestAfterACutOnlyAHomeThatWasToldItIsFreeHearsOfIt` in internal/state/control
