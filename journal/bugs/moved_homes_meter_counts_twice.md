# A moved home's meter counted on two transformers

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Four homes of 20 were moved and all meters sent again. The check showed 24 kW for 20, and the old transformer could not be corrected.
- **Cause:** No meter ever left a sum, and only a request with every minute that had been counted corrected an hour.
- **Fix:** A meter is marked as having left once its home has moved, or once a request has it behind another transformer. Its usual share comes off the sums at once, and a request with all the other meters corrects them exactly. The same rule lets a net reading replace two channels. A number that has lost its leading zeros is the same meter of its home, and a home's second meter is filled in when it is unread. A request of several transformers costs one more query of each shard.
- **Test:** `TestAMovedHomesMeterCountsOnce` in internal/decide/owner; `TestAMeterThatIsElsewhereLeavesTheSums`, `TestANetReadingOverrulesExportsInAnyOrder` and `TestAHomesMetersAreToldApart` in internal/decide/intake
