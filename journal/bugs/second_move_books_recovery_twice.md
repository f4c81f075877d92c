# A second move between shards changed a final row

- **Status:** fixed
- **Found by:** `TestPay`, on seed 2382
- **How it showed:** A home moved to another shard after its cut, and back once its row was final. That row's `rebound_kwh` went from 2.5 to 5.0.
- **Cause:** The second shard had settled and forgotten the event, so it took the home for one that it had yet to look at, and passed the first hand-over on. A section that was still open booked that time again.
- **Fix:** A hand-over counts only for events whose recovery had not ended when the home arrived.
- **Cost:** None.
- **Test:** `TestAnOldHandOverIsNotBookedAgainAfterTheEventsEnd` in internal/decide/settle
