# The cancel or confirming of a suspended event was never posted

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With the webhook set while events were unconfirmed, no post had `cancelled` or `continued_as`.
- **Cause:** Only a new end was news, and the suspension had moved the end and freed the homes already.
- **Fix:** At format 6 a cancel or a successor is news too. The homes of an unconfirmed event are freed only once it is decided or over.
- **Test:** `TestResidentsHearOfTheCancelOfASuspendedEvent` in internal/state/control
