# One or two devices with the right time stopped the cluster

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** After a full restart in an event, with two devices back, every server stayed unsure of the time and refused a cancel.
- **Cause:** A wary server was trusted with no witness or with three, and never with fewer.
- **Fix:** Once the others have had 30 s to speak, the few that did decide by majority.
- **Test:** `TestAFewDevicesWithTheRightTimeStopNothing` in internal/cluster/timekeeper
