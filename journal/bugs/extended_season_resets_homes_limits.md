# A season that is extended forgets what homes have served

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** On its last day a season was extended, and homes that had served their one event could be called again. A programme that was added in mid-season likewise counted only 14 days.
- **Cause:** An event's roll was dropped after 14 days, unless a running season had it at that moment.
- **Fix:** From format 6 the roll is kept for as long as a season can last, whatever the programmes are. It takes three bits a device.
- **Test:** `TestLimitsThatAreSetWeeksAfterAnEventCountIt` in internal/decide/owner
