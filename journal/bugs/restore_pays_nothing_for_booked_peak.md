# After a restore, a booked peak earned nothing

- **Status:** partly fixed
- **Found by:** the review of 046e874a
- **How it showed:** The backup had the event but not its plans. The homes gave 68 kWh, and were paid for none.
- **Cause:** A plan that is sent back tells only of its own minutes, and nothing stood in for the earlier ones.
- **Fix:** The devices that had lost plans are taken to have shared the event's promise, in rows that are marked unconfirmed. What they gave beyond the promise is not paid.
- **Test:** `TestACutWhosePlansCameAfterTheBackupIsPaid` in internal/decide/owner
