# One hung disk held up another server's removal

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The request got no answer.
- **Cause:** The removal waited for every server within reach to apply it.
- **Fix:** It does not wait for one that is hung or behind.
- **Test:** `TestAHungServerHoldsUpNoRemovalAndHoardsNoAnswers` in internal/verify/sim/cluster
