# A derating after an upgrade changed no plan

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Turns stayed above the new limit, with nothing outstanding.
- **Cause:** Only a booking recorded the limit that plans had been made under.
- **Fix:** A change of the limit records it too.
- **Test:** `TestDeratingSqueezesPlansThatNoBookingHereMade` in internal/state/shard
