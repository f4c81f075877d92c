# Homes that moved to a renamed feeder were listed as a new promise
- **Status:** fixed
- **Found by:** an outside check of a9992758
- **How it showed:** An event on two feeders was admitted 40.3 kW. One was renamed and 12 homes moved to it from the other. The event then listed 50.3 kW, and fell short of that.
- **Cause:** A shard cannot tell whether another's renamed feeder is in an event's scope, so the old section keeps a moving home's share and the new one gets a copy. Since e7fa94aa the control group took any rise in the sum of sections' promises for a late promise.
- **Fix:** A share says whether it is a copy, and the event keeps the sum of those that arrived. That is taken off before promises are listed or compared with what is measured, so no move can raise either. The old section still keeps the share, so a later call may be offered less there than it could give.
- **Test:** `TestHomesThatMoveToARenamedFeederAreNotPromisedAgain` in internal/state/control
