# A change of owner just after an outage left homes unpaid for the whole cut

- **Status:** fixed
- **Found by:** an outside check of a9992758
- **How it showed:** No server ran for the first 20 minutes of a cut, which was then cancelled. After a kill or a planned move within the next minute, homes that had given 22 kWh got 0 to 5.
- **Cause:** That a home gave is seen from the plan that it holds. The first owner saw it, and replaced that plan with a withdrawal before its first save.
- **Fix:** A section's totals are saved as soon as any home is found to give. That is a few more saves around the start of a cut.
- **Test:** `TestAChangeOfOwnerJustAfterAnOutageLeavesTheCutPaid` in internal/decide/owner
