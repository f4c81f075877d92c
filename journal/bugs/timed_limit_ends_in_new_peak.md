# A feeder's timed limit ended in a new peak

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The feeder drew 156% of its usual peak.
- **Cause:** After the limit, every home that lacked heat got a turn.
- **Fix:** Outside a window, turns keep to the street's usual peak, though homes that are still held always get their need. Under another order they also keep to the feeder's.
- **Test:** `TestAFeedersLimitEndsInNoNewPeak` in internal/decide/owner
