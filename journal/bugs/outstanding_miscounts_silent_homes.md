# Outstanding showed -1 silent homes

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A home with two marked devices upset the count.
- **Cause:** A list was counted again after it had been compacted.
- **Fix:** It is counted once.
- **Test:** `TestHomeWithTwoDevicesIsOutstandingOnce` in internal/decide/owner
