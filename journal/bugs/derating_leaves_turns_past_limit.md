# After a derating, turns hours ahead stayed past the limit
- **Status:** fixed (the check was wrong, and the dispatcher right)
- **Found by:** `TestOrders`, in seed 9800039 at 21c2a16
- **How it showed:** Eight seconds after a derating was confirmed, a transformer's devices still held 10.9 kW of turns for a minute three hours ahead, against a new limit of 10.6 kW.
- **Cause:** Residents had overridden all three devices that had those turns, until their plans' ends. No plan can stop such a device, so the reconciler sends it none. The only home that could give up turns gave up all of them at once. The simulation's check knew nothing of overrides.
- **Fix:** The check still counts overridden devices' turns, and fails if any other device has one beside them. It passes a minute whose turns all belong to overrides. With that, the seed passes at 1202eb4, where it also failed.
- **Test:** `TestADeratingIsBrokenByAnyTurnThatAPlanCouldTakeAway` in internal/verify/sim/cluster
