# With no history, an early cut paid a shared meter twice

- **Status:** open for the first hours after such a cut, and mended to within a seventh by the time that rows are final
- **Found by:** the review of 046e874a, among the manual's limits
- **How it showed:** Two indoor units each report their outdoor unit's meter, and have its nameplate. In a cut 2 to 120 minutes after they joined, each had a baseline of 5.3 kWh, where like rooms had 2.6.
- **Cause:** The sharing was found within minutes. But each room was then taken to need a typical share of the whole nameplate, until it had been left alone for four hours, which the recovery prevented. Nothing that had been booked was corrected.
- **Fix:** Such a room learns under plans too, on its first day. Until its row is final, the row and the report follow what is learned, and lose any draw that was booked twice. The baselines end at 2.7 to 3.0 kWh on average, against 2.5 to 2.8. Dividing the nameplate at once was rejected: it may be each unit's own, and its room would be left cold.
- **Test:** `TestASharedMeterIsPaidOnceForACutThatComesAtOnce` in internal/decide/owner, and `TestAMeterThatProvesSharedAfterACutCountsOnce` in internal/decide/settle
