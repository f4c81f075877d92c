# After a derating, turns hours ahead stayed past the limit
- **Status:** open (no fix was tried)
- **Found by:** `TestOrders`, in seed 9800039
- **How it showed:** Eight seconds after a derating was confirmed, a transformer's devices still held 10.9 kW of turns for a minute three hours ahead, which was more than its new limit.
- **Cause:** Not traced. The reconciler made no wave on that transformer in the last seconds of the run.
- **Fix:** None yet.
- **Test:** None. Other changes have shifted the timing of that seed, and a short sweep found no other
