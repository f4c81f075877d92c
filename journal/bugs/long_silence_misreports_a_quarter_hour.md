# The quarter hour in which a long silence ends can be misreported

- **Status:** open
- **Found by:** [sorting wrong reports](../sorting-wrong-reports.md#what-is-left)
- **How it shows:** That quarter hour can be 0.2 kW a home out, either way. With a holdout, a cut whose devices [all reboot offline](holdout_misreports_offline_reboots.md) is reported 0.04 high on average.
- **Cause:** A silent device gives only a total, which is spread over the gap by its model. After a reboot, that model's echo fades too soon.
- **Fix:** None.
- **Test:** None has been written. The figures are from version 0.8 or before, and were not measured again.
