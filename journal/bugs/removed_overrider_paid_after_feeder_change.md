# A removed home that overrode offline was paid as if it had obeyed, if its transformer changed feeder

- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Eight homes drew 8.3 kWh and reported it, and their final rows said 0.1.
- **Cause:** As in [silent_home_moved_and_removed_unpaid](silent_home_moved_and_removed_unpaid.md). Its old stay was closed on an estimate.
- **Fix:** The same.
- **Test:** `TestASilentHomeThatMovesAsItLeavesIsSettledOnItsTrueDraw` in internal/decide/owner
