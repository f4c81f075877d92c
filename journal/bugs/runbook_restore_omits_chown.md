# The runbook for a restore did not say whose the restored files must be

- **Status:** fixed
- **Found by:** an outside check of 7799c8f, by reading
- **How it showed:** Step 4 moved each directory to its host and started it, without the `chown` of a first installation. The systemd unit runs as `rebound`.
- **Cause:** The step was written for servers that are started by hand.
- **Fix:** It gives the commands, and moves the old directory aside first, since `mv` would put the new one inside it.
- **Test:** None: only the text changed, and it was not run under systemd.
