# After a cancel, a second event's homes got no protecting turns

- **Status:** open: partly fixed
- **Found by:** `TestProtectedNights`, on seed 400489
- **How it showed:** Of two cuts an hour apart, the first was cancelled during preheating. Half an hour later, the protected street carried 68 kW on 62, with no alarm.
- **Cause:** No event's plan may add a hold in minutes that a cancel has freed. The new turns reached into those, so each whole plan was dropped.
- **Fix:** The turns now end where those minutes begin. From then until the cancelled cut's end, such homes still get no new turns: the replicas cannot tell them from the cut.
- **Test:** `TestNightsThatOnceFailed` in internal/decide/owner. None shows the rest
