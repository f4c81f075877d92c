# A copy of an OpenADR call made a second cut after an amendment

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Homes were booked for both the old start and the new.
- **Cause:** The body's digest was looked for in the latest amendment.
- **Fix:** It is looked for in the first event of the line.
- **Test:** `TestALateRequestUndoesNoAmendment` in internal/operate/openadr
