# A hub that was unplugged could be paid for its time off

- **Status:** fixed
- **Found by:** a reading of the journal at b74b1ce9
- **How it showed:** In a test of the owner, a hub that came back with no clock for 20 minutes earned 0.52 kWh for a cut that it had missed. With a clock within three minutes it earned 0.03.
- **Cause:** Such a hub [takes the gap for a power cut](hub_killed_as_it_stops_counts_nothing.md), and counts no energy. Its note of that cancels the credit, but needs the time, and the books waited only five minutes for it.
- **Fix:** The books wait for any hub that has restarted until it has the time. Its total still lacks that energy. To count it would hide true outages, which a hub cannot tell apart.
- **Test:** `TestAHubThatWasUnpluggedEarnsNothingForThatTime` in internal/decide/owner
