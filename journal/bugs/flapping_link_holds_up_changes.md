# Each break of a link made the next detour slower

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A change took up to 2.7 s.
- **Cause:** The detour waited as long as an election does.
- **Fix:** It is tried after half a second, whatever the patience is.
- **Test:** `TestALinkThatKeepsBreakingIsGoneRoundAsQuicklyEachTime` in internal/verify/sim/cluster
