# After a restore, a booked peak earned nothing

- **Status:** fixed, up to the event's promise
- **Found by:** the review of 046e874a
- **How it showed:** The backup had the event but not its plans. The homes gave 68 kWh, and were paid for none.
- **Cause:** A plan that is sent back tells only of its own minutes, and nothing stood in for the earlier ones.
- **Fix:** The devices that had lost plans are taken to have shared the event's promise, in rows that are marked unconfirmed. What they gave beyond the promise left no evidence, and is not paid: about 42 kWh of 67 are. A first version still paid nothing in about one run of three, since it booked the gap before the cluster was sure enough of the time to ask for plans. The book now waits up to an hour for that.
- **Test:** `TestACutWhosePlansCameAfterTheBackupIsPaidOrHeld` and `TestACutIsPaidIfTheRestoredClusterIsSlowToAskForPlans` in internal/decide/owner
