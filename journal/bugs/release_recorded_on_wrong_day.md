# A release on an unknown time is recorded on the wrong day

- **Status:** fixed
- **Found by:** restarting three servers in a cut, on clocks that were three days ahead
- **How it showed:** A home was released on Monday at 15:28, and had heat a minute later. After `set-time`, its story still said that it was released on Thursday.
- **Cause:** `FreeHome` dates its row of the record by the doubted clocks. `Date` later corrects the episode that pay goes by, but not the row.
- **Fix:** `Date` keeps the true time of each release that was a minute or more out, and every reader of the shard's record is given that. The stored row stays as it is, and in its place.
  The earliest possible time would be wrong on right clocks, which is the usual case. A row that waited for its date would leave a confirmed release out of the record meanwhile.
  The list of operators' requests still has the time that the servers showed.
- **Test:** `TestAReleaseOnAnUnknownTimeIsReadWithItsTrueDate` in internal/state/shard
