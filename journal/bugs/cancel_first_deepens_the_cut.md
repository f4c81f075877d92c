# A cancel first doubles a running cut

- **Status:** fixed
- **Found by:** a trial of b74b1ce9
- **How it showed:** A cut of 152 kW rose to 308 kW within three minutes of its cancel. Load came back only after eight minutes, which are not paid. A shortening to ten minutes ahead did not do that.
- **Cause:** Restarts after a cut are spread over eight minutes. A plan for a cut that ends at once began with that wait for every home, even one in the middle of a turn. So all turns stopped together, and some for only three minutes.
- **Fix:** `handOver` keeps a home's booked turns until its own minute in that spread. The load then moves evenly from the old plans to the new.
- **Cost:** None found. Those turns were already booked.
- **Test:** `TestACancelDoesNotFirstDeepenTheCut` in internal/decide/owner. Without the fix a cut of 140 kW reaches 218.
