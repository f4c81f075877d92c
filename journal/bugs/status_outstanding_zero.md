# A server that was cut off said that nothing was outstanding

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** One silent home was.
- **Cause:** With the shards' figures missing, the count was left at zero.
- **Fix:** Every shard then counts as outstanding.
- **Test:** `TestAServerThatIsCutOffSaysWhatItCannotKnow` in internal/server/retries_test.go
