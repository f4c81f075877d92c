# A promise of a few watts takes a fifth of a neighbour's pay

- **Status:** fixed
- **Found by:** the seeded test of settlement
- **How it showed:** A second event was promised 23 W of a partition's 12 homes. Two that it held drew more than their baselines by chance, and a home that gave all lost 21% of its credit to them.
- **Cause:** Whatever other events left was promised, however little.
- **Fix:** A partition offers nothing if they leave it under 5 W for each device that it would take.
- **Test:** Seed 375 of `TestRowsAreWhatHomesDidWhateverBefallsThem` in internal/decide/owner
