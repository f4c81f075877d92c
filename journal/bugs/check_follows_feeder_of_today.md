# Switching a transformer spoiled a past event's check

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Two feeders that agreed showed `less` and `more`. A renamed feeder lost its check at a restart.
- **Cause:** The meters went by today's feeders, and the report by those of the cut.
- **Fix:** A check keeps the transformers that it was first made of, and is compared with the report of those same ones. A feeder that has lost all its transformers keeps its checks.
- **Test:** `TestAChangeOfFeedersLeavesAPastEventsCheck` in internal/decide/owner
