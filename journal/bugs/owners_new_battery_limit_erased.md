# A limit that a battery's owner sets in a cut is erased

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** The owner forbade discharge in a cut. Afterwards the battery supplied 1,500 W. A limit that was lifted in a cut also came back if the hub crashed.
- **Cause:** The owner's limits were read only before the hub's first order, and lifted ones were kept only in memory.
- **Fix:** A limit that leaves the hub's order, other than by its timer or a reboot, is the owner's. It is stored at once. The hub does not see a change that is made while it is dead.
- **Test:** `TestWhatAnOwnerChangesInACutIsTheirs` in internal/hub/sunspec, and `TestABatterysNewLimitsOutlastACrash` in internal/hub/steward
