# An event still makes up for the recovery from a cut that was cancelled

- **Status:** open
- **Found by:** the independent test of the fixes to events
- **How it shows:** A fleet-wide event asks 51 kW, just after one feeder's booked cut, which takes those homes to their programme's limit. That cut is cancelled hours ahead. The event is promised 51 kW, and homes give 196. With the cancel before the call, they gave about 95. Before [raises covered a recovery](small_call_refused_beside_recovery.md), it was promised 1 to 3 kW, and homes gave about 170.
- **Cause:** The other feeder promised the ask and the recovery together. No log entry lowers a section's promise, so it keeps to that. The commitment's `Drag` also outlives the cut that caused it.
- **Fix:** None yet. Clearing the drag would not be enough. The sections must be released from what they promised in its place, and only once no homes are left to recover.
- **Test:** knownbugs/peaks/cancelled_neighbour_still_made_up_for.py
