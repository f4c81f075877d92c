# Minutes that homes cut between `rebound restore` and the servers' start were unpaid

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** The restore ran before an event began, and the servers started 40 minutes into it. 56 homes gave 44 kWh, and the settlement had no rows. On a machine whose clock was ahead, the event was not suspended at all.
- **Cause:** The suspension, the end of an event that only a shard had, and the day for which retention rests were all counted from the time of the command.
- **Fix:** The restore takes back the whole cut, which needs no clock. The coordinator commits `DateSuspensions` once it is sure of the time and devices bear that out, and each shard takes the new end with its `DateDoubt`. The first sweep dates the retention's day. The cost: after a restore that suspends an event, a shard measures nothing until then.
- **Test:** `TestASuspendedEventKeepsTheMinutesThatHavePassed` and its neighbours in internal/state/control, `TestACutThatPassedBeforeARestoredClusterRanIsSettled` in internal/decide/owner, and `TestLateRestores` in internal/verify/sim/cluster
