# A refused target made a cancel late

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A cancel that was sent just before a refused target got 409.
- **Cause:** Any revision counted as a change to its event.
- **Fix:** From level 8, a refusal does not. It still raises the event's revision.
- **Cost:** None.
- **Test:** `TestARefusedRaiseMakesNoCancelLate` in internal/verify/sim/virtual
