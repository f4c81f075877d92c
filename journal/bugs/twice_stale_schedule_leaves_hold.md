# A schedule that shows stale twice leaves the hub's setpoint

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** Home Assistant showed its old state for 75 s, twice, five seconds apart. The held 19 °C then stayed as the resident's.
- **Cause:** Probably the first return uses up the shelved hold. This came with 008b97fa, whose own bug, which overruled residents for good, was worse.
- **Fix:** None was tried.
- **Test:** knownbugs/hubs/twice_stale_schedule_leaves_hold.py, which is expected to fail
