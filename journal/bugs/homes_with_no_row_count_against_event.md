# Protected homes that an event gave no plan counted in its kW

- **Status:** fixed
- **Found by:** the review of 046e874a, which saw it once
- **How it showed:** With most homes at their programme's limit, a call on the whole fleet showed "Delivered -19.1 kW", though its homes settled 14 kWh. The rest were mostly under protection.
  Twelve simulated runs gave no negative report, but showed the error with the other sign: 120 protected homes with no plan were credited with 10 to 19 kW, in an event of 15.
- **Cause:** The report counts every device in scope. It took off only what protection must withhold to keep the limit, so the rest of what protection did was the event's.
- **Fix:** A protected transformer on which no home is being cut, or is recovering from a cut, counts for nothing. Under a feeder's limit that holds only if it is true of the whole section, since that limit moves load between transformers.
  Unprotected homes with no plan still count, since only the whole is free of the planner's choice of homes.
- **Test:** `TestProtectedHomesAtTheirLimitCountNeitherForNorAgainstAnEvent` in internal/verify/sim/virtual
