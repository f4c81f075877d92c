# Batteries that may export could overload their transformer backwards
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** Twenty batteries behind a limit of 80 kW were told to supply 121 kW together.
- **Cause:** The ledger counted only what devices draw.
- **Fix:** Every replica refuses a booking whose exports pass the limit, less what solar panels send out. The planner gives each battery a share of that room by its rating. That street is now promised 95 kW, where it was 125. Firm kW a home went from 1.194 to 1.190 on `large-batteries`, and from 1.081 to 1.077 on `notice-and-export` at a scale of 0.01, one seed each.
- **Test:** `TestBatteriesAreNotAskedToExportMoreThanTheirTransformerCarries` in internal/decide/planner, and internal/state/ledger/export_test.go
