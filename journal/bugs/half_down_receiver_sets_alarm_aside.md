# A receiver that takes every other post had an alarm set aside

- **Status:** fixed
- **Found by:** an outside check of 772eb2a
- **How it showed:** The oldest of 13 alarms came ten minutes late, and the rest out of order.
- **Cause:** One failure of an alarm, and the success of the next, was taken to mean that the receiver refuses the first.
- **Fix:** The head of the queue is posted eight times in a row, or twice if it times out, before a later alarm is tried. A receiver that is down now gets nine posts in each round where it got two.
- **Test:** `TestAReceiverThatIsPartlyDownGetsEveryAlarmInOrder` in internal/operate/webhook/webhook_test.go
