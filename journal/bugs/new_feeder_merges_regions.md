# Transformers of two regions that moved to one new feeder took the first one's region

- **Status:** fixed
- **Found by:** a lead from an outside check of 6bd6f85
- **How it showed:** The import was accepted, so a call on one region would cut homes of the other.
- **Cause:** The check looked only at regions that the transformers named themselves, and not at those that they had from their feeders.
- **Fix:** It looks at both, and refuses the file unless some row names the new feeder's region.
- **Test:** `TestTransformersDoNotChangeRegionByJoiningOneNewFeeder` in internal/state/control
