# Behind a hub, a heat pump that locks out in a turn passes its cap

- **Status:** open
- **Found by:** [drawn night](../judging-by-rates.md) 76, on which the cold passed the lockout of relays behind hubs during a cut
- **How it shows:** "h377-heat drew 7500 W where plan 2 allows 3000 W". Of 240 such homes that all lock out during a cut, 10 do so once each. With no lockout, none does.
- **Cause:** The thermostat changes from its compressor to its strips by itself. The hub learns that it may only from the first reading of them, and from then on runs it only in turns that cover them. Counting strips in every turn from the start would avoid it, and cost kW in every such home.
- **Test:** `TestAHeatPumpThatLocksOutBehindAHubStillPassesItsTurn` in internal/verify/sim/virtual, which is expected to fail
