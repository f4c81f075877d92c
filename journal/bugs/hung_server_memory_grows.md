# A server with a hung disk grew by 21 MiB a minute

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It would have passed 1 GiB within an hour.
- **Cause:** Each append left an answer that waited for the disk.
- **Fix:** A hung server drops appends.
- **Test:** `TestAHungServerHoldsUpNoRemovalAndHoardsNoAnswers` in internal/verify/sim/cluster
