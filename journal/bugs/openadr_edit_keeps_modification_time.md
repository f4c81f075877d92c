# An edit kept the old `modificationDateTime`
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A new name and priority came with the time of the call.
- **Cause:** Only changes to the cut had a time.
- **Fix:** A document has the time at which it was last altered.
- **Test:** `TestAnEditMovesTheModificationTime` in internal/operate/openadr/events_test.go
