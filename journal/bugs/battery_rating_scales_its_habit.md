# A battery's new rating scaled what it was forecast to charge and supply
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** Correcting 5 kW to 3 lowered the forecast for 03:00 from 350 to 291 kW.
- **Cause:** The habit was kept in shares of the rating, whatever that had since become.
- **Fix:** The habit keeps its own scale in watts, and is rescaled only when a new level does not fit it.
- **Test:** `TestABatterysRatingDoesNotScaleItsHabit` in internal/decide/forecast
