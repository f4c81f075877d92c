# Only the planner kept a timed hold from a heater that follows caps

- **Status:** fixed
- **Found by:** the review of b74b1ce9, by reading
- **How it showed:** It never did. Such a heater would follow the hold's caps, and owe far more than the ledger charges for a hold.
- **Cause:** A ledger does not know a device's abilities, and nothing else checked.
- **Fix:** The owner, which hears them, checks every plan before it is booked. A hold goes only to a device that has declared *Timed*, or may have a hold already. Replicas still cannot check it: all that they could know of abilities would come from that same owner.
- **Cost:** None
- **Test:** `TestATimedHoldIsIssuedOnlyToAThermostatThatTakesThem` in internal/decide/owner
