# A bridge that ran from an old copy made up overrides from plans that were no longer charged

- **Status:** fixed
- **Found by:** the seeded test of both drivers, on seeds 70161, 80229 and 80733
- **How it showed:** Another bridge had removed a hold, for a plan that was then declined or had lapsed. A bridge from an older copy missed that hold, and recorded an override. In one seed only some of a write's repeats had gone, and the room was still held.
- **Cause:** The servers' word that no plan frees the room, and ecobee's history, had just become evidence. The word covers only plans that are charged. And a copy took itself to have caught up once no plan awaited an answer.
- **Fix:** The word counts only for a hold whose own plan is charged. A hold is no other evidence if plans have been issued that this memory never had and never will, or while a repeat of it is there and another bridge may have run.
- **Cost:** None
- **Test:** `TestNoOverrideIsMadeUpFromPlansThatTheDispatcherNoLongerCharges` and `TestNoOverrideIsMadeUpFromWhatABridgeDid` in internal/bridge/account
