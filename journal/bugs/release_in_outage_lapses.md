# A release in a long outage lapsed

- **Status:** fixed
- **Found by:** the independent test of the core at 89d4a574
- **How it showed:** Five homes were released 15 minutes into a three-hour outage. Four stopped being outstanding, declined the release as late, and were kept from heating for 20 to 31 of 50 minutes.
- **Cause:** A release lasted until the schedule would end if power returned at once. Also, once a newer plan was issued, the ledger forgot a schedule as its standby ended, so a medical exclusion or a removal was lost in an outage of 60 hours.
- **Fix:** A release rules out the schedule of every plan from before it, for good. The home is outstanding until it has a newer plan, and the release lasts until the pickup would have ended. A silent device's schedule is kept for 30 days past its standby whatever was issued since; a removed device's only while most of its transformer is silent. The cost: a dead device in an excluded home stays outstanding, as silent, for that long.
- **Test:** `TestAnExclusionOutlastsAnyOutage`, in internal/decide/owner.
