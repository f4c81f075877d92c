# A kept figure held raises down

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A cut that had been shortened was refused a raise, where like homes went from 62 kW to 108. A dry run that was made as homes came back capped a raise at 89 kW ten minutes later.
- **Cause:** The figure was kept for 30 minutes, even for a shorter cut.
- **Fix:** Each raise is planned when it is asked for. See [changes take turns](../changes-take-turns.md).
- **Cost:** A raise takes a search on each partition, as a call does.
- **Test:** `TestAShortenedCutCanBeRaisedFurther` in internal/decide/owner
