# After a full restart, one offline feeder delayed every call and had it scaled down
- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Devices gave no time in their reports, an event was armed, and all servers restarted with one feeder of three offline. Each later call took 20 s and got 8 of 12 kW.
- **Cause:** Since 255a4f5 a shard that has heard no device books nothing while its server is wary. Devices with no clock never bear a time out, so that never ended, though the server had gone on.
- **Fix:** The wariness ends when the server goes on: the devices have had their chance, and the last to speak had nothing against the time. If no device speaks in any shard, a call beside plans still waits 20 s and is refused, as "made no offer in time".
- **Test:** `TestWarinessEndsOnceTheDevicesThatThereAreAllowTheTime` in internal/cluster/timekeeper
