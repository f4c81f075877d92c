# A worker took shards while a gateway of version 0.5 ran

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** None of that gateway's devices was heard, and a medical home stayed held.
- **Cause:** A gateway that names no format was taken for one that had just disconnected.
- **Fix:** It counts as format 4.
- **Test:** `TestAGatewayThatNamesNoFormatCountsAsAnOldOne` in internal/edge/relay
