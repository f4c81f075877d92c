# A plan puts its home in events that it was not made for

- **Status:** fixed
- **Found by:** the seeded test of mixed events
- **How it showed:** In 12 of 360 seeds of mixed events, a home passed its programme's limit.
- **Cause:** A plan was taken to serve every event in scope that its home had room for, and that room was judged before the plan's own events were counted.
- **Fix:** From format 6, under limits, a plan joins only the events that it names, unless it has no room to name more. Those are counted one by one.
- **Test:** `TestMixedEventsEachHaveTheirOwnHomes` in internal/decide/owner
