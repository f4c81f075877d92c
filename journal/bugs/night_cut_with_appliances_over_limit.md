# With tanks and cars, a cut at night adds to the time over the limit

- **Status:** open
- **Found by:** putting `all-electric`'s tanks and cars into `night-event`, whose grid is held to nameplate
- **How it showed:** With 1,232 homes, transformers were over their limits for 106.6% of their twins' time, which fails `over_limit`.
  With 318 homes, seeds 1, 2 and 143 gave 112.6, 105.7 and 104.9%. Only seed 1 failed, and it also took 483 minutes to recover.
- **Cause:** Not traced. The grid is over its limit for much of the day with no event, and it happens [whether tanks are held or not](../loads-that-wait.md#what-is-still-wrong).
- **Fix:** None yet.
- **Test:** `TestANightCutWithTanksAndCarsAddsNoTimeOverTheLimit` in internal/verify/sim/virtual, which is expected to fail
