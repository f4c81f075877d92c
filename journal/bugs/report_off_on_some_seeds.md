# On some seeds the report is still 0.12 kW a home too high

- **Status:** open (not traced)
- **Found by:** seeds that no choice was made on, after baselines were made to follow walls
- **How it showed:** Seed 11 of `all-strips` is off by 1.65 times what is allowed in one quarter hour, and seed 11 of `two-events` by 1.71 in its second event. Seed 12 of each passes.
- **Cause:** Not confirmed. The relays of `all-strips` overstate their watts by about a twentieth, which the meters are not yet sure enough of to correct. No server sees the second of `two-events`, so nothing tells which heaters would have been on.
- **Fix:** None.
- **Test:** `TestTheReportIsKnownToBeOffOnSomeSeeds` in internal/verify/sim/virtual, which fails once a case is mended
