# With no servers, an OpenADR standby left a room set to 10.6 °C

- **Status:** fixed
- **Found by:** a test of the operator's tools, with real processes
- **How it showed:** The servers were down, and a standby ran from a fresh copy. A resident turned down to 12.5 °C, and an hour later the hold still made 10.6.
- **Cause:** A bridge that ran from a copy sent nothing until every shard had answered, since it would [cancel the holds that it lacks](stale_removal_cancels_all_holds.md).
- **Fix:** A store now says when its bridge last ran. A copy from the last ten minutes is trusted for a resident's sake, as the bridge's own folder is. Any other sends its events once a room that it is trying to free is read under 13.5 °C. So does one that knows of no hold there, if the resident has turned far down and the room has sunk 0.8 °C under that.
- **Cost:** Holds that the copy lacks are then cancelled together, with no booking. A resident's safety comes before the transformer. From an old copy the hold stays until the room has cooled that far, and a room whose hold is unknown can pass 12 °C by about a degree first.
- **Test:** `TestWithNoServersACopyKeepsTheLowestFloor` in internal/bridge/vtn
