# A late rename settled a silent home at nothing
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its row was final at once, and zero.
- **Cause:** Nothing was carried after 12 hours, and the stay that ended was never estimated.
- **Fix:** The new section hosts the event until it is settled. If it has concluded the event already, the row lingers in the old section until the device reports.
- **Test:** `TestAFeederThatTakesOverATransformerSettlesItsEventsHoweverLate` in internal/state/shard
