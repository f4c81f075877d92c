# A flicker after an outage frees cold homes

- **Status:** fixed
- **Found by:** an independent trial of bf657c37
- **How it showed:** A flicker came 15 minutes after a two-hour outage. All 60 homes left their schedules, and the feeder reached 228 kW in place of 132.
- **Cause:** Only the last power cut decided whether homes could be cold.
- **Fix:** A pickup inherits, from the one that it replaces, the time by which its home will be warm. No cut before then is brief. With no order, homes that read cold are not taken over after a flicker either.
- **Cost:** Such a flicker keeps plans away for an hour, or with no order until the schedules end. Below format 6 the time is not kept, so only the second rule applies.
- **Test:** `TestAFlickerAfterAnOutageLeavesColdHomesToTheirSchedules` in internal/decide/owner
