# A cut whose plans a restore lost does not count against a home's limits

- **Status:** open
- **Found by:** [the design of the roll](../the-roll.md#what-is-still-inferred)
- **How it shows:** After a restore, a home that has no plan to send back can be paid for a lost event by a ruling. That event uses none of its programme's limits, so the home can be called more often than its terms allow.
- **Cause:** Limits are counted from bookings, and a plan that comes back is the only record of one that the backup lacks.
- **Fix:** None.
- **Test:** None has been written.
