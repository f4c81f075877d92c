# A forced gate that lost nothing kept an admitted event from being armed

- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** With one silent device on each transformer, 0 of 38 homes were armed, against 38 at 83ba994.
- **Cause:** Every forcing doubts every device, since it cannot know whether plans were lost, and one doubted device barred its whole transformer.
- **Fix:** After a forcing, a doubted device is charged its rated power in every minute and its neighbours are planned around it. On a tight transformer that still [costs kW](../going-back-in-history.md#what-it-costs).
- **Test:** `TestAfterAForcedGateASilentDeviceKeepsOnlyItselfOut` and `TestACutBesideADoubtedDeviceLeavesRoomForAllOfIt` in internal/decide/owner
