# A crash during a replacement at a new address shut the gate for good

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** All three servers ran, and waited for the one that had been replaced.
- **Cause:** The gate knew a replaced disk only by its address.
- **Fix:** It goes by the name. It also goes without one server that was [down when its removal was accepted](leaving_server_opens_gate.md).
- **Test:** `TestAChangeOfMembersIsFinishedThoughAnotherServerCrashes` in internal/verify/sim/cluster
