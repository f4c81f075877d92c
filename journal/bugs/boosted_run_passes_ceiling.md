# Under a boost, a minimum run could heat a house over 1.5 °C above its setpoint
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** A run that began near the top of the boosted band went on at 22.5 °C, with a setpoint of 21.
- **Cause:** Only a cap could end a minimum run.
- **Fix:** Package `device` ends a boosted run at 1.5 °C above the resident's setpoint. The cost is a short run; the rest that follows is whole.
- **Test:** `TestABoostedRunEndsAtTheCeilingWithinItsMinimumRun` in device/care_test.go
