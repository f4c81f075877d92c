# A derating that left little room took some homes too far down
- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Transformers that carry 40 kW with no event were derated to 44 kW before a cut: a home fell from 21 to 18.74 °C, where 19.05 is the guard. A derating to 41 kW once preheating had begun took homes to their floor of 18.5. One to 43 kW in minute 20 of 60 still gives 19.01 to 19.15.
- **Cause:** By reading, not traced: a transformer stays in the cut if it has any room or holds any home, and a section's promise then outranks the level that its homes' allowances give (`allow` and `aim` in allocate/).
- **Fix:** [Comfort comes before the promise](../one-capacity.md). A transformer that has lost its room keeps no more debt than it can repay, and its homes may leave during the cut.
- **Test:** `TestComfortComesBeforeThePromiseWhereADeratingLeavesLittleRoom` in internal/decide/planner
