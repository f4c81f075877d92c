# A cancel on slow clocks kept its wrong date if the leader had restarted
- **Status:** fixed
- **Found by:** an outside check of [the fix for such cancels](cancel_on_slow_clock_erases_cut.md)
- **How it showed:** All servers restarted in a cut, 20 minutes behind, with links down, and the event was cancelled. Two were then restarted in turn. Though the third ran throughout, homes that gave 26.4 kWh were paid 12.8.
- **Cause:** The cancel is dated by its leader's timer. A server knew only the timers that it had heard itself, so a leader that started later found no lag.
- **Fix:** With the time, servers tell each other how long ago each undated change was made, and pass on what they were told. Committing the timer again under each new leader would not serve one that is elected straight after its own restart.
- **Test:** `TestAnUndatedChangeKeepsItsAgeThroughRestartsWhileAnyServerRuns` in internal/cluster/host
