# A receiver that takes every other post had an alarm set aside

- **Status:** open
- **Found by:** an outside check of 772eb2a
- **How it showed:** The oldest of 13 alarms came ten minutes late, and the rest out of order.
- **Cause:** An alarm that fails while the next succeeds is taken to be one that the receiver refuses.
- **Fix:** None yet.
- **Test:** `knownbugs/run half_down_receiver_sets_alarm_aside`, which is expected to fail
