# A home that overrode offline and was then unenrolled was paid as if it had obeyed

- **Status:** fixed
- **Found by:** an outside check of 8f46162c
- **How it showed:** Six homes drew 17.4 kWh before they left, and their rows said 0.3.
- **Cause:** The fix of [unenrolled_home_settled_after_leaving](unenrolled_home_settled_after_leaving.md) closed a silent stay on an estimate, though the device stays connected.
- **Fix:** A silent stay is kept until the device reports or is dropped, and nothing after the minute in which it left is booked.
- **Test:** `TestAHomeThatOverrodeOfflineIsSettledOnItsTrueDrawUntilItWasUnenrolled` in internal/decide/owner
