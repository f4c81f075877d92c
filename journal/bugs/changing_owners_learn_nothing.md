# A shard that kept changing owner learned nothing, and misreported its cuts

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa, as a lead
- **How it showed:** With a restart every ten minutes from the first hour on, a morning cut in heavy houses was reported at 1.72 kW a home for 0.61. Through half-degree sensors, an evening's gave 0.59 and was reported at 0.44, where it gives 0.98 with no restart.
- **Cause:** A new owner saved once, as soon as it had heard the devices. Its first lesson only set a starting point. It had heard nobody when a diary's page was due, so it wrote two at once, which teach nothing.
- **Fix:** A new owner saves each time that its tenure has doubled, until the routine takes over. It begins a lesson at each device's first report, and writes the overdue page then. The two cases give 0.95 for 0.95, and 1.02 for 1.00. Eight kinds of street with restarts every 4, 7 and 10 minutes are all reported within 0.08 kW. It costs three more saves of each section after a change of owner.
- **Test:** `TestOwnersThatLastOnlyMinutesStillLearn` in internal/verify/sim/virtual
