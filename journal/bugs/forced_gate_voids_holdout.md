# A forced gate threw away an event's holdout

- **Status:** fixed
- **Found by:** the acceptance run
- **How it showed:** After a forced gate in or just after a cut, 1,200 homes with 120 left out were reported by the model alone, at 514 kWh for a true 583. The report held −0.38 kWh, and no row was held, so nobody could rule.
- **Cause:** Any held watt-hour voided the holdout. A home that is left out has no plan to send back, so it was also taken to have lost one.
- **Fix:** Such a home is in doubt only if it sends back a plan for the event. It takes 5% of the reduction to void a holdout.
- **Test:** `TestAHomeThatWasLeftOutLostNoPlan` in internal/decide/settle, and `TestAFewHeldKilowattHoursDoNotVoidAHoldout` in internal/decide/holdout
