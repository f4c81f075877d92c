# Unenrolling silent homes changed 900 final rows

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Four silent homes were unenrolled in a cut. A minute after the rows were final, they changed by 0.8%.
- **Cause:** Final rows came first from the owner's memory and then from the archive, which lacked when a device had retired.
- **Fix:** Rows, and the homes that the holdout speaks for, are stored as a section is concluded. No owner is asked for a shard that is archived.
- **Cost:** About 60 bytes more for each home in each event.
- **Test:** `TestTheArchiveGivesWhatTheBookCalledFinal` in internal/decide/settle
