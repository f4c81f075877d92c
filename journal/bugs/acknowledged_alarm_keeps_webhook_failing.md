# An acknowledged alarm kept the webhook failing

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The only alarm in the queue was refused, and was posted on after it was acknowledged.
- **Cause:** Acknowledging removed only an alarm that had been set aside, which takes others that get through.
- **Fix:** At format 6, it also leaves a queue that is failing.
- **Test:** `TestAnAcknowledgedAlarmLeavesTheWebhooksQueue` in internal/state/control
