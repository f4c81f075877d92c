# Clocks that were all ahead for seven days made retention erase recent events

- **Status:** fixed, from format 6
- **Found by:** the review of 046e874a
- **How it showed:** With a retention of 30 days and a time that was a year ahead, an event of nine days ago was erased. This was shown on the control state, and not on real servers.
- **Cause:** A gap that has stood for seven days counts as passed, so that plans and settlements do not wait for ever after a real outage. Retention went by the same time.
- **Fix:** The control state sums the gaps that ended after more than a day unproven, and retention leaves them out. A step back takes them off the sum, and a `set-time` that agrees with the cluster clears it. The price: after a real outage that no device's clock proves within a day, the record is kept longer by the length of the outage, until `set-time`. Request ids and sign-ins still expire by a gap that has stood.
- **Test:** presumed_test.go in internal/state/control
