# One search of OpenADR reports took a server past its memory

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Fifty reports of 120 resources took over 1 GiB.
- **Cause:** An answer was charged to the budget only once it was text.
- **Fix:** `callers.Reserve` charges each resource before it is built. A search that cannot fit gets 413.
- **Test:** `TestReportsAreChargedAsTheyAreBuilt` in internal/operate/openadr
