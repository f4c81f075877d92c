# No overload alarm came while a transformer's devices were silent
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A sound meter read 57.5 kW on a limit of 49 for 40 minutes, and only `meter_stale` was raised.
- **Cause:** A meter counted as stale when nothing was learned from it, and the alarm then went by the devices alone.
- **Fix:** Overload is judged from the readings that are held, whether or not they teach the forecast anything. A meter is stale only when its readings stop coming.
- **Test:** `TestOverloadIsSeenByEverySoundMeter` in internal/decide/forecast/overload_test.go
