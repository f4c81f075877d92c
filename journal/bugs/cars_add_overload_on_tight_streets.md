# With many cars, a few tight transformers pass their no-event peak in recovery

- **Status:** open
- **Found by:** adding the tanks and cars of `all-electric` to other scenarios
- **How it showed:** In `real-homes` at 0.4, 2 to 5 transformers of 108 had added overload, where the guard allows one. In `two-events`, whose servers are lost at the call, 4 to 6 of 60 had. `morning` fails the guard on about half of its runs.
- **Cause:** On a street with six or seven cars, the night's energy does not fit under the limit. Homes, tanks and cars are then let go up to an estimate of the no-event peak, and showers and arrivals make both that peak and the load less certain than thermostats do. Cars that have found no room by then charge together for their deadline.
- **Fix:** None. [The journal](../loads-that-wait.md#a-second-attempt) has what was tried. Holding fewer tanks and cars on such a street helps a little, and costs 2 to 4% of the kW.
- **Test:** `TestManyCarsStillAddOverloadWithNoServers` in internal/verify/sim/virtual, which is expected to fail.
- **Chance:** With no event at all, 3.6 to 4.0 such transformers of 50 [fail the same measure](../room-in-a-recovery.md#two-bugs-that-are-mostly-chance-or-arithmetic) against four twins.
