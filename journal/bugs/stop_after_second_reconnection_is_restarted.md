# A stopped charging session restarts after a second reconnection

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** A resident stopped a session offline. The charger connected for two seconds, and then again, and the car drew 7.2 kW.
- **Cause:** Since da7fdbd9 the hub waits only once for a charger's queue, and that wait runs while it is offline. Waiting each time left a charger that kept reconnecting with no session at all, which is worse.
- **Fix:** None was tried.
- **Test:** knownbugs/hubs/stop_after_second_reconnection_is_restarted.py, which is expected to fail
