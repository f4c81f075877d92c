# A feeder's timed limit ended in a new peak

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The feeder drew 156% of its usual peak.
- **Cause:** After the limit, every home that lacked heat got a turn, and each that was let go ran flat out.
- **Fix:** Once such a limit is over, turns and leaving homes together keep to the peak of the street's mean load. Homes that wait always get their need.
- **Test:** `TestAFeedersLimitEndsInNoNewPeak` in internal/decide/owner
