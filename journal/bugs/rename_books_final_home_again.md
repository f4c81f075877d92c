# A rename booked a final home again
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its baseline doubled.
- **Cause:** The next stay began where the last was confirmed, not where it was estimated.
- **Fix:** A stay inherits how far each event has been settled. A planned device that was never counted now keeps its section open too. A first try took every final section to have settled its leavers, and the seeded test found a home paid nothing when a failover followed the rename.
- **Test:** `TestAHomeThatWasSettledOnAnEstimateIsNotBookedAgainAfterARename` in internal/decide/settle
