# An event that a restore suspended in its cut cannot be confirmed

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With one event a day, its last 105 minutes were refused, since the first 7 counted as the day's event.
- **Cause:** A confirmation is a new event, which shards could not tell from any other.
- **Fix:** From format 6 its order names the event that it continues. For a home that served that one, it adds minutes only.
- **Test:** `TestAnEventThatIsConfirmedInItsCutCountsOnce` in internal/decide/owner
