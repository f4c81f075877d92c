# A refused `event confirm` gave the wrong reason, and was recorded as confirmed

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** Just after a restore it said that all the load that can be cut was being cut. The old event's record said "confirmed" for each attempt.
- **Cause:** The planner sees doubted devices only as ones that it cannot move. The row was written before the decision.
- **Fix:** Such transformers have the reason `restore_pending`, and the row waits for the decision.
- **Test:** `TestACallBesideLostPlansSaysThatItWaitsForThem` in internal/decide/owner, and `TestARefusedConfirmationIsNotRecordedAsOne` in internal/state/control
