# Residents were never told of a cancel

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The receiver took a booking, but its answer came late or the leader died. The event was cancelled meanwhile, and nothing more was posted.
- **Cause:** A post that may have arrived counted as one that did not.
- **Fix:** At format 6 a post is committed before it is made. Its homes are in doubt until an answer settles that, and are told how things stand either way. Each batch of posts costs one more entry in the log.
- **Test:** `TestResidentsEndUpKnowingHowAnEventStands` in internal/state/control
