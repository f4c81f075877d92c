# On a tight transformer, a heater that never ran was paid

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** Twelve heaters behind 55 kVA were switched off 20 minutes before a cut. Two or three were never named `not_heating`, got about 100 plans each, and kept over 2 kWh in their final rows.
- **Cause:** A heater was found to have stopped only when it was free, or had refused four times its rating. As the coldest homes these were never let go, and such turns seldom fitted.
- **Fix:** That of [the heaters that took their neighbours' turns](switched_off_heaters_take_neighbours_turns.md).
- **Test:** `TestAStoppedHeaterIsLetGoAndNotPaidWhereTurnsAreScarce` in internal/decide/owner. Without the fix it fails on the plans that never end. Only the outside check's script showed the payment
