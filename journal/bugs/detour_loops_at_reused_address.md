# A server at another's old address passed its envelopes to itself without end

- **Status:** fixed
- **Found by:** `TestMoves`
- **How it showed:** The simulated cluster was busy for ever.
- **Cause:** As a detour it sent them to the address that it knew, which was now its own.
- **Fix:** It drops them.
- **Test:** `TestAServerAtAnothersOldAddressPassesNothingToItself` in internal/verify/sim/cluster
