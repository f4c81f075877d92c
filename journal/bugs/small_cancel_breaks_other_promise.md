# In a freeze, a small cancel broke another event's promise

- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** Cancelling 15 kW left an overlapping 210 kW event at 155 to 186 for 45 minutes. 83ba994 ignored such a cancel, and so kept the promise.
- **Cause:** The reconciler gave turns until the expected cut was exactly the promise. It counted against the thermostats' mean draw, though they were in a lull, and left nothing for overrides or chance.
- **Fix:** It keeps the margins that first plans have, and counts the lull. The script's worst quarter of an hour is now 213 kW. The cost is that a standing cut delivers more than it must: about 130 kW for 80 in the test.
- **Test:** `TestCancelInAFreezeLeavesAnOverlappingPromiseWhole` in internal/decide/owner/sharedcut_test.go
