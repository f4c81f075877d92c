# After an emergency cut, a later event adds load

- **Status:** fixed
- **Found by:** the seeded test of mixed events, on seed 7700135
- **How it showed:** An event on the whole fleet is promised 48 kW, and adds 20. Two of its streets had had emergency cuts over three hours before.
- **Cause:** A transformer that is shed gets a planner of its own, and kept it for as long as the shed was remembered. In the later event three planners each took the others' plans as given. Each saw that the others would give the promise, and all gave their own homes turns in the same round. The expectation is worked out with one planner, so it saw nothing wrong.
- **Fix:** Once its shed is over, a transformer that has a part in a later cut goes back to its section's planner. The event gives 63 kW.
- **Test:** `TestStreetsThatWereShedGiveALaterEventItsPromise` in internal/decide/owner
