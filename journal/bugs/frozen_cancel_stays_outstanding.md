# In a freeze, cancelling the larger of two events took every battery from the smaller

- **Status:** open
- **Found by:** an outside check of 772eb2a
- **How it showed:** The standing 40 kW delivered 6 to 19 for half an hour, and 11 to 13 reachable homes stayed outstanding. 83ba994 ignored such a cancel.
- **Cause:** From reading: `Recall.shares` withdraws every battery once the cancelled share is 75%, though a small ask rests on batteries.
- **Fix:** None yet.
- **Test:** `knownbugs/run frozen_cancel_stays_outstanding`, which is expected to fail
