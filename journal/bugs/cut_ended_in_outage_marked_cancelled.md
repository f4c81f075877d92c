# A cut that ended during an outage could be marked cancelled
- **Status:** fixed
- **Found by:** a test, beside cancel_on_unproven_time_cuts_homes
- **How it showed:** A cancel came after a restart, before any device had spoken, and ten minutes after the cut's end. The event stayed cancelled for good.
- **Cause:** Such a cancel must be taken, since the clocks may be ahead. Only the case that they were was looked at again.
- **Fix:** Once devices bear out that the cut ran its whole length, the mark is taken off, and the record says why.
- **Test:** `TestACutThatEndedDuringAnOutageIsNotLeftCancelled` in internal/state/control
