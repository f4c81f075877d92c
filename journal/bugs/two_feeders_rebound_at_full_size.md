# At full size, a feeder or two pass their no-event peak by over 3%

- **Status:** fixed on single feeders, and not yet run again at full size
- **Found by:** `northmere` in virtual time, from 16:30 on seed 37 at a draft of 3a79adc4
- **How it showed:** 2 feeders of 217 reached 103.3 and 103.4%. On real servers the worst was 103.0%.
- **Cause:** Every feeder ran at its ceiling for hours, and typically reached 101%. Among hundreds, chance took a few past 103%. Those two were not traced.
- **Fix:** A recovery with time to spare [keeps some of its room in hand](../room-in-a-recovery.md), which takes about a point off.
- **Test:** `TestARecoveryWithTimeToSpareStaysFurtherUnderThePeak` in internal/decide/planner. The full run takes over three core-hours.
