# A transformer with thousands of homes makes no offer in time

- **Status:** open
- **Found by:** the script `slow_record_readers_kill` of the review of 83ba994, which could no longer make its call
- **How it showed:** A call on one transformer of 5,000 homes was refused after 20 s. In the owner's rig, an offer for 2,000 identical homes on one transformer took 28 s. Release 83ba994 answered.
- **Cause:** For each home that it frees, the planner asks of every held home whether it would fall in step, and each such question goes through all of the transformer's homes (`fallsInStep` in planner/allocate/echo.go).
- **Fix:** None yet. Asking only of homes that are fuller than the best so far did not help, since with identical homes none passes. Next: keep a sum of each transformer's rhythms, as the section does.
- **Test:** `knownbugs/run huge_transformer_gets_no_offer`, which is expected to fail
