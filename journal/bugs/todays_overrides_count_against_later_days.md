# Today's overrides count against later days

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After 24 homes of 36 overrode, a call for three days ahead was refused, and a booked cut was said to have 11 of its 29 kW.
- **Cause:** A device that was overriding stayed so for a whole simulation.
- **Fix:** A call is weighed without the overrides that end two hours or more before it. They still raise the rate that is expected.
- **Test:** `TestAnOverrideTakesNothingFromACutThatBeginsAfterItsEnd` in internal/decide/owner
