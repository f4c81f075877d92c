# A season's list gave viewers the holdout

- **Status:** fixed
- **Found by:** an independent test on real servers, with 1,600 homes
- **How it showed:** In a cut, a viewer's `rebound programme use winter --out` named every home with its count of events. The 376 with none included the holdout of 160. With an ask for everything, few others have none.
- **Cause:** Only the settlement and the record were taken for lists of the homes that an event holds.
- **Fix:** For viewers and billing, a season's lists do not count an event until its holdout's cut has ended. Blanking the names, as the other lists do, would have made the whole season's list useless for as long as a large event is booked.
- **Test:** `TestViewersListsOfASeasonDoNotCountACutWithAHoldout` in internal/operate/api
