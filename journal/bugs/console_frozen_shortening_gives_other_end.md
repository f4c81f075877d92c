# In a freeze, a shortening's dialog gave another last plan end than followed

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The dialog and the event's screen were up to three hours apart. For a cancel before the start, the dialog gave the end of the plans that were about to be withdrawn.
- **Cause:** The trial asked the planner, but such changes are carried out by the reconciler.
- **Fix:** The owner rehearses the reconciler's first five minutes on a copy of its shard, for the 16 transformers of each feeder whose plans end last. On a busy machine, rehearsing all 1,500 of a shard took 9.5 s, and fewer waves gave ends that were hours late.
- **Test:** `TestAPreviewOfAChangeInAFreezeSaysWhenItsLastPlanEnds` in internal/decide/owner/revision_test.go, and `TestAShorteningInAFreezeSaysWhenPlansEnd` in internal/operate/console/figures_test.go
