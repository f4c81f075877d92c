# An overlapping event took credit from a home that it never held
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Such homes got 46% of what they gave.
- **Cause:** Every event of a section had a share of every device.
- **Fix:** A device gives only to the events that held it, if any did.
- **Test:** `TestADeviceGivesOnlyToTheEventsThatHeldIt` in internal/decide/settle/facts_test.go
