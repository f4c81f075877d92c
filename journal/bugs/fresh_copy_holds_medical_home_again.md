# An OpenADR standby held a medical home again, after its removal was acknowledged

- **Status:** fixed
- **Found by:** a test of 793c901a, with real processes
- **How it showed:** The servers were down, and a standby ran from a copy that was three minutes old. One resident turned down to 12.5 °C, and a home that had been excluded since the copy was held again. So were 8 of 23 homes of a cancelled event.
- **Cause:** To free one room, a stale state distributed all its events. A client takes one that it has dropped as new. A copy's age says nothing of what was taken back since.
- **Fix:** A stale state distributes only cancellations, and holds that it has rebuilt from the servers' word. When that word is complete, it sends what is booked. A copy's age no longer counts.
- **Cost:** Freeing a cold room with no servers ends all the account's holds, where it ended only those that the copy lacked. So a fresh copy too [waits until the room is cold](standby_keeps_hold_below_lowest_floor.md).
- **Test:** `TestACopyThatFreesAColdRoomSendsOnlyHoldsThatTheServersHaveToldOf` in internal/bridge/vtn
