# A house meter paid a heat pump for more than it could draw

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A car charged after the cut. A silent 3 kW heat pump was booked as drawing -4 kWh in the hour, and paid for 5.
- **Cause:** The correction had no bound.
- **Fix:** No device is booked below the least that it can draw.
- **Cost:** Chance in a household's load now errs only towards less for a device that was held throughout.
- **Test:** `TestAHouseMeterBooksNoHeaterBelowNothing` in internal/decide/settle
