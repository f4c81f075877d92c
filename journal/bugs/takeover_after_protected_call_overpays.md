# A takeover just after a call under protection raised its baseline

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The baseline was 97 to 119 kW, against 78 to 87 on feeders that did not move. Homes were overpaid by 7 to 45%.
- **Cause:** Such a cut is measured against the protecting plans that it displaced, and only the owner remembered those. With them kept, baselines were still up to 15 kW high in three runs: a new owner planned what protection would withhold before its models had caught up from their save.
- **Fix:** Each account keeps its displaced plan. A new owner waits a minute before that planning, unless the cut is starting. In three runs the moved feeders then had 78 to 87 kW, and the others 81 to 88. Below level 8 the plans are in no snapshot, so a worker or a restarted server still lacks them.
- **Cost:** One more plan in the state for each protected home in an event.
- **Test:** `TestAnAccountKeepsTheProtectingPlanThatACutsHasReplaced` in internal/state/ledger. `TestATakeoverChangesNoPayPromiseOrHoldout` in internal/verify/sim/virtual compares whole nights, but allows 4% on a baseline for chance, which this bug stayed within there
