# An upgrade forgot a cancel that had yet to reach the plans

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Under 1bad0f5, the first of two events was cancelled in a freeze. After the upgrade 25 of 30 homes were still held for it, with nothing outstanding.
- **Cause:** A plan that also serves a later cut shows a withdrawn one only by its recall, which the conversion left empty.
- **Fix:** The conversion recalls each plan that names a changed event and cuts past that event's end. It cannot tell an extension from a shortening, so some homes get one new plan that they did not need.
- **Test:** `TestReleasesAndCancelsOutlastAnUpgrade` in internal/cluster/migrate
