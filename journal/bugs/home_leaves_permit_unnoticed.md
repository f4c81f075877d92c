# A home could leave its permit, and be neither freed nor outstanding

- **Status:** fixed
- **Found by:** the mixed test of permits, in 2 of 250 seeds
- **How it showed:** Some time after a cancel, a home that was recovering from an earlier cut had turns in the cancelled minutes which its permit no longer allowed. Nothing withdrew them, and the home was not outstanding, until the next booking or change on its transformer.
- **Cause:** The owner looked at a transformer only after a command, or while it was waiting for something there. But a [permit](../permits.md) depends on the time too: a home that catches up in a free spell has nothing more to recover from.
- **Fix:** The owner holds every transformer's plans against their permits once in five minutes, a fifth of them each minute. Working out when each permit will change would need a second copy of its rules.
- **Test:** `TestAHomeThatLeavesItsPermitByTimeAloneIsNoticed` in internal/decide/owner. Every seed of the mixed test now has the same check.
