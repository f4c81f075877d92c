# After ratings that were far too high were corrected, twice the true kW were promised

- **Status:** fixed
- **Found by:** a lead from an outside check
- **How it showed:** Pumps of 3 kW were enrolled as 30, with a week of history. After the correction, 41 kW were firm where the right ratings give 20.
- **Cause:** Each house was put in terms of its new rating, but the zone's typical house was not. Drawn toward a loss ten times too low, the houses explained the gap by being eight times as heavy, and the typical house then followed them.
- **Fix:** When most of a zone's heaters of one kind change by more than a factor of two, its typical house starts again. It is now 20 kW. Pumps that passed for inverters have shown nothing of their mass, so with no history the first guess at it applies for up to an hour: in one test 184 kW were offered where 135 were later.
- **Test:** `TestACorrectedRatingLeavesNoFalseMassBehind` in internal/decide/forecast
