# A home that moved twice was answered as unknown

- **Status:** fixed
- **Found by:** a reading of the code
- **How it showed:** A read of a home, or of its device's password, got 404 if the home left for another shard again just as it was asked for.
- **Cause:** The second answer of a shard was believed, whatever had happened since the home landed there.
- **Fix:** A shard's denial is passed on only if the home had landed before the question and no home has set out since. Otherwise the question follows the home for 3 s, and then gets 503.
- **Test:** `TestAHomeIsUnknownOnlyToAShardThatHadIt` in internal/operate/backend/delivery_test.go
