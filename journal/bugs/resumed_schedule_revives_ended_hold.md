# A resident's setting after a cut is undone

- **Status:** fixed
- **Found by:** the review of 97050bdd
- **How it showed:** Three seconds after the hub gave 21 °C back, a resident resumed the schedule. They set 19 °C, the held value, 90 seconds later. The hub put 21 °C and the schedule back.
- **Cause:** Since 97050bdd a return to the schedule also shelved a hold that the hub had ended.
- **Fix:** Such a hold is shelved only if it has come back before, or has outlasted an order to end it. In those cases the hub cannot tell an old state from a resident who sets the held value within 15 minutes, and still takes it for an old state. The cost is that a hold stays if the first order to end it is lost just as a bridge shows its old schedule for over a minute, as before 97050bdd.
- **Test:** `TestAScheduleThatReturnsAfterACutRevivesNoHold` in internal/hub/steward
