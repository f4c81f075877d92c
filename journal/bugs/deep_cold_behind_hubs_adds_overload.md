# In deep cold, heat pumps behind hubs can add overload

- **Status:** closed: it no longer shows
- **Found by:** `real-homes-cold` at scale 0.4, with every heater behind a hub
- **How it showed:** Seeds 41 and 42 each added overload to 2 transformers of 108, where the guard allows one. With firmware they added none. Before [the planner modelled hubs more closely](../more-behind-hubs.md), one added overload to 4, and the other failed `over_limit`.
- **Cause:** Not traced. It grows with the depth of the cut, and later rounds go several times deeper than the promise. The likely cause is unbooked runs with strips in them, which last a whole deadband behind a hub.
- **Fix:** None was aimed at it. It stopped showing on seed 41 when a change to the forecast's `sag`, which hid real chills, was undone. Seeds 41 to 47 now add overload to 0, 1, 1, 0, 0, 0 and 0 transformers, so all pass this guard. Seeds 42 and 45 fail `reported`, which was not traced: compare [the report in deep cold](deep_cold_report_off_again.md).
- **Test:** `TestDeepColdBehindHubsAddsNoOverload` in internal/verify/sim/virtual, which needs `-kinds`
