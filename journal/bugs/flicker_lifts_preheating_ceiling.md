# A flicker before a cut lifts preheating's ceiling

- **Status:** open
- **Found by:** mending [the same in a recovery](flicker_in_recovery_makes_new_peak.md)
- **How it showed:** By reading. Given a load of 1,800 kW and an unproven surge of 600, the ceiling is 2,352 kW in preheating, and 1,800 in the recovery.
  No run has shown a peak from it. On one seed, 400 homes that keep their call drew at most 2.40 and 2.47 kW each in preheating after a flicker at 15:30 or 16:30, and 2.51 in the same hours with none.
- **Cause:** The forecast has a surge that thermostats which keep their call do not make.
- **Fix:** Leaving the surge out there too kept a street cold after an outage, so that it drew 50 kW in its cut where a test allows 36.
- **Test:** `TestASurgeThatMayNotComeStillLiftsPreheatingsCeiling` in internal/decide/planner/constraint is expected to fail
