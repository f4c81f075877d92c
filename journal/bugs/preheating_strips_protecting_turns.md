# After a cancel, a second event's replans take protecting turns away

- **Status:** open
- **Found by:** `TestProtectedNights`, on seed 400489
- **How it shows:** Of two cuts an hour apart, the first is cancelled while homes are being preheated. Half an hour later, the protected street carries 68 kW on 62, with no alarm.
- **Cause:** Protection gives turns for the minutes that the cancel has freed, and the event's next replan frees the homes again. Why that does not keep them is not traced.
- **Fix:** None yet.
- **Test:** `TestTurnsAreStillStrippedInTheHoursOfPreheating` in internal/decide/owner is expected to fail
