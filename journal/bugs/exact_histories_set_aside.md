# Exact meter histories were set aside as unrelated

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** 25 of 47 homes with modulating heat were.
- **Cause:** Such heaters move against their appliances, and so against the meter.
- **Fix:** Only heaters that switch by themselves can condemn a meter. See [histories that lack a part](../histories-that-lack-a-part.md).
- **Test:** `TestAMeterIsUnrelatedOnlyToHeatersThatSwitchByThemselves` in internal/decide/forecast
