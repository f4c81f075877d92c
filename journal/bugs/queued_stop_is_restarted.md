# A session that is stopped while its charger is cut off is begun again

- **Status:** fixed
- **Found by:** the independent test of the hub after a5741bfa
- **How it showed:** After two minutes without Wi-Fi, the hub started a session that the resident had stopped. The car drew 7,200 W.
- **Cause:** The charger's status came ahead of its queued `StopTransaction`, and the hub acted on the status.
- **Fix:** No session is begun until 10 seconds after a charger connects or sends an old sample, or 90 if a session still lacks its `StopTransaction`. A hub that is stopping does not wait, lest it strand a car.
- **Test:** `TestAChargerHasTimeToSendAQueuedStop` in internal/hub/ocpp, and `TestNoSessionIsBegunWhileItsChargerCatchesUp` in internal/hub/steward
