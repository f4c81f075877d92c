# The gate could not be forced when a server was lost in an upgrade

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Two of three servers came back on the new release. `force-gate` got 503, because neither could check the token, and the cluster stayed down.
- **Cause:** The converter kept the old state from the host until a leader had begun, so a gated server knew no operator.
- **Fix:** After each batch of old entries, the control group's real machine is given a converted copy of the state. That costs one encoding of the state for each 16 MiB of old log, once.
- **Test:** `TestTheGateCanBeForcedWhenAServerIsLostInAnUpgrade` in internal/server, from all four releases
