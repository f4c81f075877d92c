# A release just after a restart was recorded and settled too early
- **Status:** fixed
- **Found by:** a test, beside unproven_time_drops_cancel_and_release
- **How it showed:** A home was released after an outage, before any device had spoken. The release was dated at the shard's last entry before the outage.
- **Cause:** One time served both to judge it, which must err early, and to date it.
- **Fix:** It is dated by the clocks. If they prove to have been ahead, settlement takes it from when that is found, and its row in the record keeps their date, as a cancel's does.
- **Test:** `TestAReleaseOnAnUnwitnessedTimeIsSettledFromWhenItWasMade` in internal/decide/owner
