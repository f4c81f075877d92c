# A storm watch that ends in a cut empties it for a quarter of an hour

- **Status:** fixed
- **Found by:** the check of 21ecb349
- **How it showed:** 52 kW were promised on 40 heat pumps and 20 batteries. The backup charge was raised seven minutes before the cut, and lowered ten minutes into it. The worst 15 minutes truly gave 8 kW. They now give 57 to 60.
- **Cause:** The fix of [storm_reserve_cancels_heat_pumps_cut](storm_reserve_cancels_heat_pumps_cut.md) treated filling to a backup charge like nightly charging. Holding it off counted as firm cut, so the heat pumps were freed. One setting then ended all the filling.
- **Fix:** `Battery.NightCharge` leaves that filling out. It stays in both the baseline and the expected load, whether or not the battery is held, so no plan counts on putting it off.
- **Cost:** While held batteries would have been filling, the cut is deeper than planned, and their transformer is expected to carry more than it does.
- **Not looked into:** In one run the links were lost as the charge was lowered, and the report overstated the cut by 52 kW. 1dd69348 did the same.
- **Test:** `TestNoHeaterIsFreedForFillingThatIsOnlyPutOff` in internal/decide/owner
