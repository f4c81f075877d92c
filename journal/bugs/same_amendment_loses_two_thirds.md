# An amendment that changes nothing loses two thirds

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A morning peak of 310 kW got 98 when it was amended with the same ask.
- **Cause:** It had to leave the evening's promise as well off as with no morning cut at all. The search for its depth was also too coarse to find the old figure.
- **Fix:** It must leave later promises only as well off as the old event did, and the old figure is tried as it stands. The same case gets 310 kW.
- **Test:** `TestAnAmendmentWithTheSameTermsKeepsWhatTheEventHad` in internal/verify/sim/virtual
