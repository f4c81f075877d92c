# A cut with 12 hours' notice delivered less than it admitted on most seeds
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `burlington-notice` gave 90% to 99% of its promise, and 88% on seed 23.
- **Cause:** Batteries were simulated against their homes' mean load. Real loads come in bursts, which a limit near the mean cuts off. A first guess, that the weather drifts in 12 hours, was wrong: a margin for that lowered the promise by 6% and the delivery with it.
- **Fix:** The share of load in bursts is learned, and cuts aim deeper and promise less by that share of what batteries cover. On seeds 1, 4 and 23 it delivers 102%, 97% and 94%, where it gave 93%, 92% and 91%, and admits about 2.5% less.
- **Test:** `TestBatteriesAreNotPromisedTheBurstsThatTheirLimitsCutOff` in internal/decide/planner/offer_test.go
