# A correction of a few hours of history left the old wear

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A false overload stayed in `transformer wear` unless the correction covered its whole period of six hours.
- **Cause:** A period was filed as one sum, which only a sum as long could replace.
- **Fix:** An import files each hour's overload apart, and a later part always replaces its own quarter hours. What is left of a sum counts in proportion. That is exact for the time over the limit, except in periods that an earlier release filed.
- **Test:** `TestAHistoryCountsOnceInTheSeasonsWearWhateverItsParts` in internal/decide/owner
