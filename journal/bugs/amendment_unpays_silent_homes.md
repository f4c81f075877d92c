# An amendment leaves silent homes unpaid

- **Status:** fixed
- **Found by:** an independent trial
- **How it showed:** 15 silent homes made a cut whose ask had been amended, and got one row of 1.2 kWh in place of 15 with 17.8.
- **Cause:** Settlement went by the new event's id alone, and their plans named the old one.
- **Fix:** A device that still holds a plan of a replaced event has the same role in the new one, if their cuts overlap.
- **Test:** `TestASilentHomeIsPaidForTheCutThatAnAmendmentKeeps` in internal/decide/owner
