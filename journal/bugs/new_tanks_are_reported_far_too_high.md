# Water heaters that had just connected were reported far too high

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Tanks that had connected 20 minutes before gave 12 kWh, and were reported and paid as 56 ± 14.
- **Cause:** A tank's shadow called at a guessed band. Every tank that rested beyond the guess was taken to call at once.
- **Fix:** Until a tank has been watched for two hours, its shadow makes up water as it is used, which needs no band. The report of 800 such homes was out by 0.19 kW a home, and is by 0.02. Going by whether a band had been seen changed nothing, since the first few tanks to call give one to all.
- **Cost:** Such a tank's own figure has its cycle's luck in it, which is pooled.
- **Test:** `TestTheReportIsTrueOfWaterHeatersThatHaveJustConnected` in internal/verify/sim/virtual
