# An unenrolled home is counted in events that it never had a plan for

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Its page said that it had served 7 events, for 5.
- **Cause:** An unfinished event counted for every home in its scope, enrolled or not.
- **Fix:** From format 6 it counts only before its start, and only for enrolled homes. An event still counts for a home whose plan for it was withdrawn, as docs/programmes.md says.
- **Test:** `TestAnUnenrolledHomeIsBookedForNoLaterEvent` in internal/decide/owner
