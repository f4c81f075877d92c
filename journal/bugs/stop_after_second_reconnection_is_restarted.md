# A stopped charging session restarts after a second reconnection

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** A resident stopped a session offline. The charger connected for two seconds, and then again, and the car drew 7.2 kW.
- **Cause:** Since da7fdbd9 the hub waits only once for a charger's queue, and that wait runs while it is offline. Waiting each time left a charger that kept reconnecting with no session at all, which is worse.
- **Fix:** The wait of 90 seconds counts only time in which the charger was heard. No wait is sure to be long enough, and a restarted hub does not know that a stop is missing. So if a resident's stop is told after the hub has begun a session, the hub ends that session. The car draws until then.
- **Test:** `TestOnlyTimeInTouchCountsTowardsAQueuedStop` and `TestAStopMayBeToldAfterTheHubHasBegunASession` in internal/hub/ocpp, and `TestAStopThatIsToldLateEndsTheHubsSession` in internal/hub/steward
