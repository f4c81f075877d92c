# A charger that keeps reconnecting is never restarted

- **Status:** fixed
- **Found by:** the independent test of the hub after 36e38703
- **How it showed:** A paused charger lost its session, and its link dropped each minute. Four minutes after the cut its car drew nothing.
- **Cause:** Each connection began a new wait of 90 seconds for a queued `StopTransaction`.
- **Fix:** Only the first connection since it showed a session does. Later ones [go on with that wait](stop_after_second_reconnection_is_restarted.md), and wait at least 10 seconds, so a link must last that long.
- **Test:** `TestAMissingStopIsAwaitedOnlyOnce` in internal/hub/ocpp
