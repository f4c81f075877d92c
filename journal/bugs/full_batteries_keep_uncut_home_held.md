# After a cancel, batteries with nothing to refill kept a neighbour's hold in place

- **Status:** fixed
- **Found by:** `TestOrders`, in seed 22001514
- **How it showed:** In a freeze, a home that had never been held kept a hold of 15 minutes, though its event was cancelled before the start and all its neighbours were back in reach.
- **Cause:** Two batteries had been out of reach at the cancel. They had supplied nothing, but were treated as cold, and their slots were too near to be worth moving. The ledger keeps room for a battery after its slot, and those were the minutes of the hold.
- **Fix:** Once its cut is withdrawn, a battery that owes nothing is freed wherever there is room.
- **Test:** The seed in `TestScriptsThatOnceFailed`
