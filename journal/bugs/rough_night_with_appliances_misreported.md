# With tanks and cars, a rough night's report misses its guard

- **Status:** fixed
- **Found by:** putting `all-electric`'s tanks and cars into `rough-night`
- **How it showed:** On seed 1, a quarter hour of the first event's report was out by 0.077 kW a home with 2,540 homes, and by 0.082 with 1,035. Over the whole cut it was 0.04 too low in both.
- **Cause:** Not the tanks or the cars. Two devices in three sent their first report in the moment that they restarted, with an uptime of zero. That was read as no uptime, and the next report's was higher, so the restart was never seen. A thermostat that restarts stops calling for heat, and the baseline lacked that dip: 0.07 kW a home when 8% of devices reboot.
- **Fix:** An uptime that falls to zero is a restart, if the device has lost its clock too. The band also has the luck of tanks' thermostats, which it had left out. Seeds 9401 to 9406 all pass, with a bias of -0.007, and 94% of quarter hours inside the band.
- **Test:** `TestARestartIsSeenInAReportMadeAsTheDeviceStarts` in internal/decide/forecast, and `TestTheReportOfARoughNightWithTanksAndCarsIsTrue` in internal/verify/sim/virtual
