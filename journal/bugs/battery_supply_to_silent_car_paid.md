# A battery's supply to a silent charger was paid for

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Homes that gave 51 kWh were paid for 76.
- **Cause:** While any device of a home was silent, its battery's baseline went by the car's usual draw, and the car's by its real visit.
- **Fix:** Both go by the visit. A battery that covers its home is not booked through a cut until a silent charger has returned, for up to six hours, since a car may have come meanwhile. The same homes are now paid for 55 kWh, against 50 with no silence.
- **Test:** `TestABatterysBaselineCoversItsCarWhicheverIsSilent` in internal/decide/forecast
