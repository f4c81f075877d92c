# In deep cold, heat pumps behind hubs can add overload

- **Status:** open
- **Found by:** `real-homes-cold` at scale 0.4, with every heater behind a hub
- **How it showed:** Seeds 41 and 42 each added overload to 2 transformers of 108, where the guard allows one. With firmware they added none. Before [the planner modelled hubs more closely](../more-behind-hubs.md), one added overload to 4, and the other failed `over_limit`.
- **Cause:** Not traced. It grows with the depth of the cut, and later rounds go several times deeper than the promise. The likely cause is unbooked runs with strips in them, which last a whole deadband behind a hub.
- **Fix:** None yet.
- **Test:** `TestDeepColdBehindHubsAddsNoOverload` in internal/verify/sim/virtual, which is expected to fail, and needs `-kinds`
