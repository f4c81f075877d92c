# One thermostat's new id silenced its whole OpenADR account

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** After a replaced thermostat got its new id, another home's medical exclusion had done nothing in an hour.
- **Cause:** The acknowledged hold was unknown under the new id, so the record passed for a stale copy. A stale record sent nothing until the missed hold was over.
- **Fix:** A stale or lost record is [rebuilt from what the servers have booked](../the-bridge-knows-what-it-saw.md#openadr). A removal for a resident waits two minutes at most, [unless the record is yet to be rebuilt](stale_removal_cancels_all_holds.md).
- **Cost:** A rebuilt event may have a new id, or a modification number that leaps. The bench test has a row for that.
- **Test:** `TestAThermostatsNewIDStopsNoOther` in internal/bridge/vtn
