# The judge skipped guards in silence

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A cancel after preheating made a peak of 120%. The result had no feeder rebound, no added overload, and nothing in `not_run`.
- **Cause:** Overload, rebound, recovery and debt were judged only for events whose cut had begun. Five other cases were passed over too: debt in a run that ends within nine hours, overload after a cut that outlasts the run, rebound and a scope's limit under protection in a run that is stopped early, and recovery from an outage that outlasts the run.
- **Fix:** Every admitted event is judged, from its cancel if it never began. The other cases are listed in `not_run`.
- **Test:** internal/verify/judge/skipped_test.go
