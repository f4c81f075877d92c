# In a freeze, a derated transformer may hold a home for more of a cut than it must

- **Status:** open
- **Found by:** `go run ./acceptance -seed 1`, once
- **How it showed:** Ten minutes after a derating from 49 to 44.1 kW, and one into a freeze, a plan held a heater from 18:17 to 18:40, which its last plan left free. The cut ended at 18:39. In some of those minutes, all the devices that were not held fitted under the new limit.
- **Cause:** Not traced in the planner. The check counts true load, with no reserve and no catching up, so the ledger may truly have lacked the room.
- **Fix:** None was tried.
- **Test:** None that is deterministic
