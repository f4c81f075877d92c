# A repeat did not have the first answer

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A call or an extension gave the event as it was now, and an import had lost its lists.
- **Cause:** Answers were built again from the present state.
- **Fix:** An event is shown as of the request's revision and time. An import's result is kept with its id.
- **Test:** `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/server/everychange_test.go
