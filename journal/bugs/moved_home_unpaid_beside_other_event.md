# A moved home was unpaid beside another event
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It gave 1.71 kWh, and got nothing in either.
- **Cause:** Its own event had no weight in a section that only hosted it.
- **Fix:** A device gives only to the events that held it, if any did.
- **Test:** `TestADeviceGivesOnlyToTheEventsThatHeldIt` in internal/decide/settle/facts_test.go
