# A cancel changed nothing beside a small event for the same hour

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 190 kW were cut where 20 stood, and nothing was outstanding.
- **Cause:** The planner did not notice an order that had gone, and any standing cut excused every home.
- **Fix:** A vanished order brings on a round at once, and a plan that names it is stale. The homes that stay enlisted still give about twice the small ask.
- **Test:** `TestSmallEventKeepsOnlyItsShareOfACancelledCut` in internal/decide/owner
