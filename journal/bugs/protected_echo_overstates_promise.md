# A promise in the echo of a flicker is too high under protection

- **Status:** open
- **Found by:** the test of calls during pickups
- **How it shows:** A cut 40 minutes after a flicker on a protected street is promised 20 kW. Heaters draw 26.0 kW, against 41.7 with protection alone and 50.4 with no plans. It is the same whether the call comes during the pickups or after them.
- **Cause:** Probably the cut is aimed against the load with no plans, which protection would not have allowed.
- **Fix:** None was tried, for lack of time.
- **Test:** `TestAPromiseInAProtectedEchoIsStillTooHigh` in internal/decide/owner
