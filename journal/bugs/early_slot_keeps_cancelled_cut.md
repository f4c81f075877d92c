# A heater whose slot is before its first turn keeps a cancelled cut
- **Status:** fixed
- **Found by:** `TestOrders`, in seed 26000237
- **How it showed:** Seventeen minutes after a cancel, a reachable heater had been sent nothing, and its plan still named a cut of 48 minutes that nobody wanted.
- **Cause:** Each slot that the reconciler tried came with a new turn. The feeder had no room for the earlier ones, and the transformer none for the last, at the old slot. Only where a slot is its plan's first turn does that last try need no room.
- **Fix:** Where no turn fits, such a plan's cut is ended with the caps that it has (`endCutInPlace`). That gives it no heat at once: it then waits for an earlier turn as its neighbours do.
- **Test:** `TestScriptsThatOnceFailed`, in seed 26000237
