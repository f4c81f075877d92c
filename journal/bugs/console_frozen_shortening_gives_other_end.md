# In a freeze, a shortening's dialog gave another last plan end than followed

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The dialog and the event's screen were up to three hours apart. For a cancel before the start, the dialog gave the end of the plans that were about to be withdrawn.
- **Cause:** The trial asked the planner, but such changes are carried out by the reconciler.
- **Fix:** The owner rehearses the reconciler's first five minutes on a copy of its shard. That copy costs such a dry run one encoding of the shard's state.
- **Test:** `TestAPreviewOfAChangeInAFreezeSaysWhenItsLastPlanEnds` in internal/decide/owner/revision_test.go, and `TestAShorteningInAFreezeEndsPlansWhenItsDialogSays` in internal/operate/console/figures_test.go
