# With tanks and cars, a cut at night adds to the time over the limit

- **Status:** open
- **Found by:** putting `all-electric`'s tanks and cars into `night-event`, whose grid is held to nameplate
- **How it showed:** With 1,232 homes, transformers were over their limits for 106.6% of their twins' time, which fails `over_limit`.
  With 318 homes, seeds 1, 2 and 143 gave 112.6, 105.7 and 104.9%. Only seed 1 failed, and it also took 483 minutes to recover.
- **Cause:** A street that is still held as its morning peak comes is kept under its limit, where its twins are far over it for a short time. That energy moves into a midday with no room to spare, and is over the limit for longer. It happens [whether tanks are held or not](../loads-that-wait.md#what-is-still-wrong).
- **Also seen:** One such street's devices were sent 100 to 160 plans each, and some were still held twelve hours after the cut.
- **Fix:** In part. Such a transformer's homes now [keep no debt](../room-in-a-recovery.md), which gives 102 to 109%.
- **Test:** `TestANightCutWithTanksAndCarsStillAddsTimeOverTheLimit` in internal/verify/sim/virtual, which is expected to fail. Its three seeds average 108%
- **Also tried:** Letting no home past the limit while its transformer has any room to spare. Three seeds stayed at 106%. The cut falls in hours that are seldom over the limit, and every later hour is nearer to it.
