# With no history, an early cut paid a shared meter twice

- **Status:** fixed
- **Found by:** the review of 046e874a, among the manual's limits
- **How it showed:** Two indoor units each report their outdoor unit's meter, and have its nameplate. In a cut 2 to 120 minutes after they joined, each had a baseline of 5.3 kWh, where like rooms had 2.6.
- **Cause:** The sharing was found within minutes. But each room was then taken to need a typical share of the whole nameplate, until it had been left alone for four hours, which the recovery prevented. Nothing that had been booked was corrected.
- **Fix:** Such a room learns under plans too, on its first day. Until its row is final, the row and the report follow what is learned, and lose any draw that was booked twice. Its baseline counts the nameplates only as far as the meter has borne them out. From the cut's end on, baselines are then 0.93 to 1.09 of like rooms'.
  Plans still go by the whole nameplate: it may be each unit's own, and its room would be left cold. Dividing only until the first lesson gave 1.3 after it. Always dividing gave as little as 0.5 where nameplates were the units' own, so a meter that never runs below one is taken to show that. An outdoor unit with a single speed looks the same, and its rows are high until its rooms are learned.
- **Test:** `TestASharedMeterIsPaidOnceForACutThatComesAtOnce` in internal/decide/owner, and `TestAMeterThatProvesSharedAfterACutCountsOnce` in internal/decide/settle
