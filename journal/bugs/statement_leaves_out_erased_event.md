# A statement left out an event that retention had erased

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A period whose peak had earned 12 kWh was issued for nothing.
- **Cause:** The check went by the first day that is kept, which a later event's call held back.
- **Fix:** At format 6 the books note the start of the last cut that was erased, and no period before that is issued.
- **Test:** `TestAPeriodWithAnErasedCutIsNotIssued` in internal/state/control
