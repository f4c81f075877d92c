# Cancelling the later of two events left its holds in the plans

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** 8,117 of 8,987 home-minutes stayed, with nothing outstanding.
- **Cause:** Moving the plan's cut end back counted as a withdrawal.
- **Fix:** Each device has a recall for each event, met only by what its plans hold (see ../recalls-and-floors.md).
- **Test:** `TestCancelledCutLeavesThePlansOfAnEarlierOne` in internal/decide/owner
