# After a cancel, idle batteries that came back late kept a neighbour held

- **Status:** fixed
- **Found by:** `TestScriptsThatOnceFailed`
- **How it showed:** In a freeze, a home that had never been held kept a hold of 16 minutes, though its event was cancelled and all its neighbours were in reach.
- **Cause:** Two batteries returned when their cut was all but over, so nothing was left to withdraw. They had no turn to give up, but the ledger keeps room after each one's slot.
- **Fix:** While such a home waits, a battery that owes nothing is freed wherever there is room.
- **Test:** Seed 22001514 in `TestScriptsThatOnceFailed`, whose timing changed with Raft's probes
