# An amendment can get less than a cancel and a call

- **Status:** open
- **Found by:** the seeded test of mixed events, on seeds 9200010, 9300072 and 9300858
- **How it shows:** On the second, a cut of 94 kW is moved half an hour earlier, ahead of another event's promise of 0.7 kW. The amendment is refused, so the old event stands. Cancelling it and calling again gets 32 kW.
- **Cause:** Not traced.
- **Fix:** None was tried.
- **Test:** `TestAnAmendmentStillGetsLessThanACancelAndACall` in internal/decide/owner, which is expected to fail
