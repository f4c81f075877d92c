# An upgrade can lower silent homes' credit

- **Status:** open
- **Found by:** that test, now and then
- **How it showed:** The unconfirmed credit of homes that were still silent fell by 0.4 to 1.5% in 7 upgrades of 48, from 982751f3 and 046e874a.
- **Cause:** Not traced. The old figure had outlasted a restart of its own release, so it is not uncommitted totals.
- **Fix:** None yet.
- **Test:** `TestAHomeThatIsStillSilentKeepsItsCreditThroughAnUpgrade` in internal/server takes a fall of up to 4% for this bug
