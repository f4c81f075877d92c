# Residents were told of an extension after the event had ended

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A receiver that came back in the recovery got `event.changed`.
- **Cause:** Any other end was news.
- **Fix:** It is news only while some end that a home may know of is still ahead.
- **Test:** `TestAfterACutOnlyAHomeThatWasToldItIsFreeHearsOfIt` in internal/state/control
