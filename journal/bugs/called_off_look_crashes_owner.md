# An owner crashed when a look at a protected feeder was called off

- **Status:** fixed
- **Found by:** the seeded simulation, on 2 of its first 300 seeds with protection
- **How it showed:** A nil pointer in `protect.Street.Plan`, as an errand was told that its result was no longer wanted.
- **Cause:** An errand is stopped by a panic from its next simulation. `Plan` had deferred a look at its result, and there was none yet.
- **Fix:** Nothing is deferred there.
- **Test:** `TestScriptsThatOnceFailed` in internal/verify/sim/cluster
