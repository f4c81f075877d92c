# After a cancel, a second event's homes got no protecting turns

- **Status:** fixed
- **Found by:** `TestProtectedNights`, on seed 400489
- **How it showed:** Of two cuts an hour apart, the first was cancelled during preheating. Half an hour later, the protected street carried 68 kW on 62, with no alarm.
- **Cause:** No event's plan may add a hold in minutes that a cancel has freed. The new turns reached into those, so each whole plan was dropped.
- **Fix:** From format 6, on a protected transformer, a plan that was made after the cancel may have turns until its own cut's preheating. Protection's own plans always could. A plan that was made for the cancelled cut is withdrawn as before. A test street reached 76 kW on 56, and now keeps its limit.
  Such homes now also share the turns that keep a feeder under its peak after a cancel. Below format 6, the turns end where the cancelled minutes begin.
- **Test:** `TestASecondEventsHomesTakeTurnsInTheMinutesOfACancelledCut`, `TestAnOrderKeepsNothingOfACancelledCut` and `TestNightsThatOnceFailed` in internal/decide/owner
