# A silent unit is taken to draw a part cap that it has no need of

- **Status:** fixed
- **Found by:** `TestAHomeThatIsStillSilentKeepsItsCreditThroughAnUpgrade`
- **How it showed:** Homes that needed 1.1 kW, and were capped at 1.6, were estimated at 1.6. Their neighbours' credit fell by as much, to 6.3 kWh for a promise of 7.5.
- **Cause:** The estimate took any part cap to be drawn in full.
- **Fix:** It is drawn only as far as the house needs it or owes it.
- **Test:** `TestASilentUnitIsNotTakenToDrawAPartCapThatItHasNoNeedOf` in settle
