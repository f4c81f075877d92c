# A new target, and a change to a home that had moved, waited behind operators' views

- **Status:** fixed
- **Found by:** the trace of a run of six million devices at 806cb21f
- **How it showed:** The question that a new target begins with took 12 s typically, and the one that a change asks about moved homes took 1.8 s, and 29 s in its slowest 1%. The second costs almost no processor time. The trace does not say how much of the first was planning.
- **Cause:** Both are queries, so they stood in the queue of views. That has half of a node's cores, and a fifth of a shard's time while bookings are due.
- **Fix:** They go in the queue of brief questions, which needs no place among the views and has a share of its own.
- **Cost:** None seen. The gain has not been measured at that size.
- **Test:** `TestWhatAChangeOrAGlanceWaitsForNeedsNoPlaceAmongTheViews` in internal/cluster/host
