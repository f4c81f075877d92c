# A home that was briefly silent at a cancel sat out most of the cancelled cut

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** In a freeze, or after a restore and an upgrade, a home was held until minute 114 of 120 on a transformer at a quarter of its limit. It also happened with no freeze.
- **Cause:** There were two. Its neighbours had been given long turns, and the feeder's room counted those at full power even once their houses were warm, so none was left. And outside a freeze, the reconciler did only the least for a home and left the rest to the planner, which saw nothing to change.
- **Fix:** A turn counts at full power only until its house is warm. The reconciler goes on hastening a home until the planner has given it a plan. The longest hold by minute 100 fell from 89 minutes to 55, and the coldest home from 19.6 °C to 20.3. Where neighbours really use all the room under the feeder's ceiling, a home that returns still waits for about an hour, though it is the coldest: turns are not taken back for it.
- **Test:** `TestAHomeThatWasSilentAtACancelKeepsNoneOfTheCutWhereThereIsRoom` in internal/decide/owner
