# A silent home was unpaid after a restart
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Five homes went from 2.13 kWh to nothing.
- **Cause:** The ledger had dropped their plans, and the book had not saved them.
- **Fix:** Ended plans stay in the device's diary until its events are settled, which makes snapshots larger for a day.
- **Test:** `TestAHomeThatKeptItsPlanUnheardIsPaid` in internal/decide/owner
