# A battery's limit that is set in two writes is erased

- **Status:** fixed
- **Found by:** the independent test of the hub's fixes
- **How it showed:** In a cut the owner set OutWRte to 0, and its bit five seconds later. Afterwards it was 100%. An owner who changed only the mode was left with the hub's InWRte.
- **Cause:** A rate whose bit was off was ignored and overwritten, and a change of bit adopted whatever rate stood.
- **Fix:** The rate and the bit are each the owner's only if the owner moved them. The hub leaves a rate that is not in force as it is.
- **Test:** `TestAnOwnerMayWriteOnePointAtATime` in internal/hub/sunspec
