# After two cancels, homes were outstanding for the first all night

- **Status:** fixed
- **Found by:** the mixed test of permits, in 2 of 250 seeds
- **How it showed:** One event was cancelled before it had warmed anyone, and a second in its preheating. Nine hours later `not_in_force` was still critical for 19 homes of 30, and some had been sent 80 plans.
- **Cause:** Each cancel asked by itself whether a home had anything to recover from. To the first, the turns in which homes were leaving the second were holds on a home that had never been cut.
- **Fix:** The [permit](../permits.md) asks that once, of the device.
- **Test:** `TestAHomeThatLeavesOneCancelledEventInItsTurnIsNotHeldForAnother` in internal/decide/owner
