# A cancel is dated late if all servers restart again and its machine reboots

- **Status:** fixed, as far as the date can be known
- **Found by:** the review of 046e874a
- **How it showed:** A cancel is confirmed while the time is not known, and all servers restart again before it is found. [The machine's uptime](cancel_dated_late_after_second_restart.md) now dates it, unless that machine rebooted. Then it is dated when the present servers first saw it, even on right clocks.
- **Cause:** No timer spans a reboot. The wall clock's date is all that is left, and a clock that was right looks like one that was slow and has been corrected.
- **Fix:** The record said that the clocks had been behind, which nothing showed. From format 7 it says that no timer knows, and gives the two times between which the change was made. The cut ends at the later, and that is no wrong pay: no home can hear of a cancel until the time is found.
  [Keeping the clock's date](../time-from-synchronised-clocks.md) loses homes' pay on slow clocks. Having each server store its own uptime beside the change was not built, since it would not help after a power cut to all.
- **Test:** `TestAChangeOnRightClocksKeepsItsDateOrElseGetsTheLatestThatItCanHave` in internal/state/control
