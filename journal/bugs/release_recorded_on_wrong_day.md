# A release on an unknown time is recorded on the wrong day

- **Status:** open
- **Found by:** restarting three servers in a cut, on clocks that were three days ahead
- **How it showed:** A home was released on Monday at 15:28, and had heat a minute later. After `set-time`, its story still said that it was released on Thursday.
- **Cause:** `FreeHome` dates its row of the record by the doubted clocks. `Date` later corrects the episode that pay goes by, but not the row.
- **Fix:** None yet. The row could take the earliest possible time, as an unenrolment's does, or `Date` could add a correction.
- **Test:** knownbugs/operations/release_recorded_on_wrong_day.py, which is expected to fail
