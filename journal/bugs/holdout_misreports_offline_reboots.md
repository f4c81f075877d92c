# With a holdout, a cut whose devices all rebooted offline was reported too high

- **Status:** fixed
- **Found by:** the script of an earlier bug
- **How it showed:** 1,100 homes lost every link for three hours from the middle of a cut, and each device then rebooted for 30 seconds. The cut was reported as 0.84 kW a home, and gave 0.59. With no holdout it was reported as 0.57. Pay follows the report.
- **Cause:** A gap's total is spread as the device's baseline is, and after a restart that comes from its twin. A free home's twin is moved to where its house is seen to be. That was done with the first report after the silence, before the gap was booked, and a twin runs only forwards. So the holdout's hour after the reboot was booked flat, 0.9 kW too high at worst. The model alone was unharmed, since a free home's baseline is its own draw.
- **Fix:** A twin stays where a silence began until that has been booked. Held homes' gaps now also have the compressor's rest and the lost call for heat, which took the model's worst quarter hour from 0.30 to about 0.1. Five seeds are now reported from 0.01 low to 0.08 high, and 0.04 high on average. The twin's echo fades too soon, which is most of that. The first guess was that unmeasured quarter hours should not correct the model. That would have hidden the cause, and left the holdout's own intervals wrong in the export.
- **Test:** `TestAHoldoutReportsACutWhoseDevicesRebootOffline` in internal/verify/sim/virtual
