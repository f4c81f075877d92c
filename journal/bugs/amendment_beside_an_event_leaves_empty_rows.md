# An amendment beside another event can leave empty rows in its settlement

- **Status:** open
- **Found by:** the seeded test of mixed events, on seed 1204 of 1201 to 1600. It fails at 1dd69348 too.
- **How it shows:** An event is amended to a smaller ask 15 minutes before its cut, which overlaps another's. Three homes that it does not count have rows for it, all of 0 kWh.
- **Cause:** Not traced. Probably `roll.Role` passes the old event's part to a home whose plan has caps in the new cut only for the other event.
- **Fix:** None was tried.
- **Test:** `TestAnAmendmentBesideAnotherEventStillLeavesEmptyRows` in internal/decide/owner, which is expected to fail
