# An override is recorded twice after a crash with no clock

- **Status:** fixed
- **Found by:** `TestARoughDay` on seeds 40000 to 41999
- **How it showed:** Seed 40958: one change by a resident made two overrides, and the second lasted for the whole plan.
- **Cause:** The hub crashed between storing the override and storing the change, so it found the change again. It had no clock by then, and such an override ends later.
- **Fix:** Its timer still shows that the first override covers this episode, so it makes no other.
- **Test:** That seed of `TestARoughDay` in internal/hub/steward
