# An early ruling paid rows that it never showed

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A ruling was recorded as 2.2 kWh for 15 rows. More devices returned, and it paid 8.5 to 40.
- **Cause:** It stored a share while the held rows could still change.
- **Fix:** Every answer but `cancelled` is refused until all sections are concluded.
- **Cost:** Such a ruling cannot be given until 12 hours after the cut, or later if devices or meters are awaited. No statement could be issued sooner.
- **Test:** `TestPay` in internal/verify/sim/cluster
