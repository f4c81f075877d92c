# After a restore, batteries left silent heaters' turns with no supply

- **Status:** fixed
- **Found by:** `TestProtectedNights`, on seed 200954
- **How it showed:** Silent heaters held 30 kW of turns beside 16 kW of other load on a rating of 40, and no battery was to supply.
- **Cause:** The backup was older than the plans, so the ledger did not know that any turn rested on supply.
- **Fix:** From format 6, the supply in a protecting plan that a battery sends back stays while turns may rest on it.
- **Test:** `TestNightsThatOnceFailed` in internal/decide/owner
