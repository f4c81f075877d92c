# After a cancel and a derating, one home's late turn kept it cold and a neighbour held

- **Status:** fixed
- **Found by:** `TestOrders`, in seed 23001122
- **How it showed:** A home that had never been held kept a hold of 30 minutes, though its event was cancelled before the start. Its neighbour had been out of reach, and waited 100 minutes after the cancel reached it for any heat.
- **Cause:** The derated transformer had no room for a turn before the neighbour's own, and none for the other home beside that turn. Both would have fitted with no cap. A home was freed for lack of room only while its plan still named the cut, and this one's no longer did.
- **Fix:** It is also freed if its turn keeps a hold in a home that has made no cut.
- **Test:** The seed in `TestScriptsThatOnceFailed`
