# After a short outage in a recovery, homes warm late

- **Status:** open
- **Found by:** the final check of 46424c50
- **How it showed:** In virtual runs with an outage of ten minutes, electric homes took 424 to 464 minutes to recover, against 340 to 351 at 1dd69348 and 360 promised. Seven of nine runs with outages of 1 to 10 minutes failed that guard, and none had before. No run on real servers was completed.
- **Cause:** We guessed [the lower ceiling after a flicker](flicker_in_recovery_makes_new_peak.md), and that is little of it. With 600 electric homes on tight streets, a ten-minute outage took recovery from 333, 276 and 334 minutes to 389, 340 and 330. Without that ceiling it was 364, 361 and 321, and thermostats that keep their call took the feeder to 109%. Most of the delay is heat that the outage withholds from a recovery which already has all the room. Nine runs on roomier streets or with shallower cuts all recovered within 349 minutes. None was as slow as those first reported.
  After over 30 minutes without power, [the forecast adds to it](long_outage_misleads_the_audit.md).
- **Fix:** None. Only a new peak or a shallower cut would make up the time.
- **Test:** `TestAShortOutageInATightRecoveryStillPutsItOff` in internal/verify/sim/virtual is expected to fail
