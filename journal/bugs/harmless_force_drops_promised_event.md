# A forced gate that lost nothing kept an admitted event from being armed

- **Status:** open
- **Found by:** an outside check of 772eb2a
- **How it showed:** With one silent device on each transformer, 0 of 38 homes were armed, against 38 at 83ba994.
- **Cause:** Every forcing now doubts every device, since it cannot know whether plans were lost. A silent one is doubted for 48 hours.
- **Fix:** None yet.
- **Test:** `knownbugs/run harmless_force_drops_promised_event`, which is expected to fail
