# Homes that an event gave no plan count against its kW

- **Status:** open
- **Found by:** the review of 046e874a, which saw it once
- **How it showed:** With most homes at their programme's limit, a call on the whole fleet showed "Delivered -19.1 kW", though its homes settled 14 kWh. The rest were mostly under protection.
- **Cause:** The report counts every device in scope, since only the whole is free of the planner's choice of homes.
- **Fix:** None. It has not been rerun since protection's share was taken out of events' baselines.
- **Test:** None
