# After a backup of format 4 is restored, a server that goes back to 982751f3 drops parts of logged plans

- **Status:** open
- **Found by:** [the design review](../design-review.md), from reading
- **How it showed:** It has not been run on the old program. Devices send back plans with pickups and episodes, which are logged at format 4. 982751f3 knows neither, so its replica would differ.
- **Cause:** A plan is stored in the devices' encoding, which no format level governs. That encoding is the same in 046e874a as today, so going back to that release drops nothing from a plan.
- **Considered, and not built:** Logging the plan without those parts hides from the ledger a schedule that still holds the home. Raising the level with such an entry would stop every server that is not yet upgraded, at one device's word.
- **Test:** `TestFormat4StillStoresAPickupThatItsReleaseWouldDrop` in internal/state/shard expects it
