# Coarse totals were miscounted after a silence
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The report had 37 kWh, all confirmed, against a true 26.
- **Cause:** A guess of half a step was booked as measured.
- **Fix:** The gap stays an estimate until the total next moves, or for 65 minutes. Such devices show as unconfirmed for longer, also after a failover.
- **Test:** `TestACoarseTotalIsAdriftFromASilenceUntilItMoves` in internal/decide/intake/device_test.go
