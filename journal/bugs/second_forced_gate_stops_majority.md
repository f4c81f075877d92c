# A server from an earlier forcing stopped the majority of a later one

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The two healthy servers stopped, and advised moving their stores aside.
- **Cause:** Each leap added to the terms that were present, so the server that had leapt most often won.
- **Fix:** A forced term counts the time of the forcing. Whatever the clocks said, a server that starts and finds a majority in a term below its last entry's stops.
- **Test:** `TestForks` in internal/verify/sim/cluster
