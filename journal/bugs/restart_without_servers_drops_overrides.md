# An ecobee bridge that restarted while the servers were down lost the overrides that it saw

- **Status:** fixed
- **Found by:** a test of the fixes to the bridge
- **How it showed:** Five residents dismissed their holds, and the bridge saw that. The servers returned after those holds' ends, and no override was recorded.
- **Cause:** There were two. Views were compared only once the time was known, and by then each hold had reached its own end. And the time never became known. Servers that restart on unsynchronised clocks, with plans in force, wait for devices to confirm those. A bridge that has restarted reported no time for any thermostat, so each waited for the other.
- **Fix:** A view carries the cloud's own time. The first view without a hold is stored with that, so it outlasts further restarts. Until it is told the time, the bridge also reports the cloud's, as a device reports that of its own clock. The bridge's host is no such witness, since it may share the servers' wrong source. With the real programs all five overrides are recorded.
- **Cost:** None. An OpenADR bridge still reports no time until it is told one, and keeps its opt-outs until then.
- **Test:** `TestAnOverrideThatIsSeenBeforeTheTimeIsKnownIsRecorded` and `TestABridgeThatHasNotBeenToldTheTimeReportsThatOfItsCloud` in internal/bridge/account
