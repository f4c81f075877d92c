# A cancel was dated late if all servers restarted again

- **Status:** fixed, unless the machine that took it reboots too
- **Found by:** the review of 046e874a
- **How it showed:** A cancel was confirmed at 21:09 while the time was not known, and the server was restarted. The cut was then recorded as ending at 21:14.
- **Cause:** Such a change is dated by the timer of the process that took it, which was lost.
- **Fix:** From format 6 the reading also names the machine's boot and uptime, on Linux. Releases and unenrolments gain the same. After a reboot [nothing shows the date](../time-that-mends-itself.md).
- **Test:** `TestACancelKeepsItsDateWhenAllServersRestartAgain` in internal/server
