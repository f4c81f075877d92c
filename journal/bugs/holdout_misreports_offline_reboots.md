# With a holdout, a cut whose devices all reboot offline is reported too high

- **Status:** open
- **Found by:** the script of an earlier bug
- **How it shows:** 1,100 homes lose every link for three hours from the middle of a cut, and each device then reboots for 30 seconds. The cut is reported as 0.84 kW a home, and gave 0.59. With no reboot it is reported rightly. Pay follows the report.
- **Cause:** Builds before and after [a wide holdout came to outlast a loss of contact](../sorting-wrong-reports.md) report 0.58 and 0.84. Before, the holdout was given back, and with `no_holdout` the report is still right, at 0.57. A thermostat rests after a reboot, so the load with no event dips, and the model allows for that. The holdout's draw in the gap is only a total over three hours. I guess that it is spread with no such dip, and so corrects a baseline that was right.
- **Fix:** None yet. A quarter hour in which the holdout's draw was not measured should not correct the model.
- **Test:** `TestAHoldoutStillOverstatesACutWhoseDevicesRebootOffline` in internal/verify/sim/virtual is expected to fail
