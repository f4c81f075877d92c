# Lists stop short with no notice

- **Status:** fixed
- **Found by:** using the console of 5446114d
- **How it showed:** An account of 25 homes had 20 homes' rows, which did not add up to its statement. Searches, limiting transformers, ratings, wear, pickups and the command line's lists also ended with no word of the rest.
- **Cause:** Each list had its own bound, and no way to say that it had been reached.
- **Fix:** An account lists 100 homes, and adds up the rest in one row for each event, so its rows always have the whole amount. Listing all was not chosen: a landlord's season would be 100,000 rows. The other lists say where they stop.
- **Test:** `TestEveryDayCanBePaidForAndAnAccountAddsUp` in internal/operate/console, and `TestOrdersAndListsAreShownAsTheyStand` beside it
