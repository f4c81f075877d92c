# A retried OpenADR update undid a later amendment

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A lost `PUT` to 18:00 was retried after a confirmed move to 20:00, and moved the cut back.
- **Cause:** An amendment dated only the event that it replaced, and its document had a new key, so neither check of lateness saw it.
- **Fix:** From format 6 the event that continues another is dated too, and an amendment's document is checked against the one whose place it takes.
- **Test:** `TestALateRequestUndoesNoAmendment` in internal/operate/openadr
