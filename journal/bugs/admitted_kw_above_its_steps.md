# An event's `admitted_kw` can be above the mean of its steps

- **Status:** open
- **Found by:** the final check of 46424c50
- **How it showed:** Five events in five loads with faults, such as 46.4 kW against 43.2.
- **Cause:** Two leave out leading minutes with no promise. Three are not traced.
- **Fix:** None was tried.
- **Test:** None yet
