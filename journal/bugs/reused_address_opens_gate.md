# A server at another's old address opened the gate over an old disk

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A confirmed change was gone, with nothing forced.
- **Cause:** The gate took a disk for gone when a later server spoke from its address.
- **Fix:** Beacons carry the sender's name, and only a later server of the same name shows a disk to be gone. Histories are compared at every term.
- **Test:** `TestAServerAtAnothersOldAddressOpensNoGate` and `TestMoves` in internal/verify/sim/cluster
