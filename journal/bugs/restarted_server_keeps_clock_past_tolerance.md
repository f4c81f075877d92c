# A server that restarted took a clock past the tolerance, and the others followed

- **Status:** fixed
- **Found by:** seed 63100061 of `TestClocks`
- **How it showed:** All three wall clocks jumped 3.2 s ahead, which moved nothing until one server restarted. Then all three ran 3.2 s ahead and were sure of the time, against a tolerance of 2 s. The judge found 9 kW granted with no headroom in the last second of a minute.
- **Cause:** `trim` took a wall clock that *might* be within the tolerance, given half the round trip to a peer, and then counted it as exact. The others followed that server by the same rule.
  Steps that came by way of a peer were not counted towards the limit on small steps either. So clocks that were 1.9, 3.8 and 5.7 s slow led servers 5.7 s off, with no restart or delay.
- **Fix:** A wall clock must be within the tolerance however the margins fall, unless no server is sure of the time. Steps by way of a peer count as any other.
  The price: a server that restarts behind a slow link stays unsure until one round trip is quick enough. That matters only in simulations, since an answer that takes over a real second is dropped. Above 200 times real time, the rule allows 10 real milliseconds, which is more than the tolerance.
- **Test:** `TestAServerThatStartsOverASlowLinkTakesNoClockPastTheTolerance` and `TestServersDoNotLeadEachOtherPastTheTolerance` in internal/cluster/timekeeper, and the seed in `TestScriptsThatOnceFailed`
