# A receiver that answered 400 to everything lost alarms
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** One that ended meanwhile was never posted, and the rest waited ten minutes.
- **Cause:** A 400 counted as the refusal of one alarm, and only a lasting alarm was offered again.
- **Fix:** An alarm is set aside only if it fails again just after another is taken, and its notice is kept. A refused alarm with no other to compare is retried every 16 s.
- **Test:** `TestEveryAlarmThatAReceiverTakesArrivesOnceAndInOrder` in internal/operate/webhook/webhook_test.go
