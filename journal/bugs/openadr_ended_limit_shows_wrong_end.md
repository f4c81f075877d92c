# An updated OpenADR limit showed the wrong end once it was ended

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** One that lasted until 15:30 was shown until 15:10.
- **Cause:** Its length was counted from the last order's start, and shown beside the event's.
- **Fix:** It is counted from the event's start.
- **Test:** `TestAnUpdatedLimitKeepsItsStartAndItsTargets` in internal/operate/openadr
