# A flicker before a cut lifts preheating's ceiling

- **Status:** open
- **Found by:** mending [the same in a recovery](flicker_in_recovery_makes_new_peak.md)
- **How it showed:** By reading. The size of the peak was not measured.
- **Cause:** The forecast has a surge that thermostats which keep their call do not make.
- **Fix:** Leaving the surge out there too kept a street cold after an outage, so that it drew 50 kW in its cut where a test allows 36.
- **Test:** None yet
