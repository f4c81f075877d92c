# An alarm that had come again could be posted before its earlier self

- **Status:** fixed
- **Found by:** a reading of the webhook at 542fd40
- **How it showed:** A receiver that refused the first notice for a minute got the second before it.
- **Cause:** Any notice behind a refused one could be tried out of turn.
- **Fix:** Only the first notice of each alarm may go out of turn.
- **Test:** `TestNoNoticePassesAnEarlierOneOfItsOwnAlarm` in internal/operate/webhook
