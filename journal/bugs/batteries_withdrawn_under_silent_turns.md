# Batteries were withdrawn from under silent heaters' turns

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Transformers reached 65 kW on 48.
- **Cause:** Supply was taken off the forecast, but nothing stopped a later plan from dropping it.
- **Fix:** A forecast says how much supply it counts on, and the ledger refuses to lower supply that turns need. The planner engages batteries for turns that it cannot move.
- **Test:** `TestSupplyStaysWhileSilentHeatersTurnsRestOnIt` in internal/decide/owner
