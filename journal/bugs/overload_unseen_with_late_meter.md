# No overload alarm came from a meter that was six minutes late
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Readings of 57.5 kW on a limit of 49 raised nothing.
- **Cause:** The alarm used a meter only while its newest reading was under five minutes old.
- **Fix:** Overload is judged from the readings that are held, whether or not they teach the forecast anything. They count until the meter is named as silent. Readings of under a minute are averaged, and sparse ones count too.
- **Test:** `TestOverloadIsSeenByEverySoundMeter` in internal/decide/forecast/overload_test.go
