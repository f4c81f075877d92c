# After one device had denied the time and dropped out, withdrawals freed every home at once
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** All servers restarted in mid-cut on clocks an hour ahead, with links down. One device got through for five minutes. A cancel then booked plans whose caps began an hour late, and 60 homes drew 76 kW on limits of 58.8.
- **Cause:** The owner's guard ended with its first report, whatever time that gave.
- **Fix:** Nothing is booked while the time is unwitnessed, under [one rule for an unwitnessed time](../unwitnessed-time.md). Wariness now counts every event that may not be over, which an older unproven gap could hide. One or two devices with no clock no longer end it. The cost is that those get no new plan until a third speaks.
- **Test:** `TestOneReportLetsNoWithdrawalBeBookedOnAnUnwitnessedTime` in internal/decide/owner, and `TestUnwitnessedClocks` in internal/verify/sim/cluster
