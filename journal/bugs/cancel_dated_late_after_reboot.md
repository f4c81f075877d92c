# A cancel is dated late if all servers restart again and its machine reboots

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** A cancel is confirmed while the time is not known, and all servers restart again before it is found. [The machine's uptime](cancel_dated_late_after_second_restart.md) now dates it, unless that machine rebooted. Then it is dated when the present servers first saw it, even on right clocks.
- **Cause:** No timer spans a reboot. The wall clock's date is all that is left, and a clock that was right looks like one that was slow and has been corrected.
- **Tried:** No fix was built. [Keeping the clock's date](../time-from-synchronised-clocks.md) loses homes' pay on slow clocks. Another machine that did not reboot could date it, if each stored its own uptime beside the change. That would not help after a power cut to all.
- **Test:** `TestAnUndatedChangeStillLosesItsAgeInAReboot` in internal/cluster/host expects the loss of the age
