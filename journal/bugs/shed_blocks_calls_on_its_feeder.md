# A shed of one transformer had calls on its whole feeder refused
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A call that would have had 400 kW was told that the rest was promised.
- **Cause:** The shed's promise was measured on the whole section, where the call's rebound seemed to break it.
- **Fix:** A shed transformer is planned in rounds of its own (planner/shed.go), and is measured by itself. A call that begins during a shed is promised nothing on that transformer.
- **Test:** `TestAShedLeavesTheRestOfItsFeederToOtherCalls` in internal/decide/planner/offer_test.go
