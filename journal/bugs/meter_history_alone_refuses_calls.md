# A meter history with no devices' had every call refused

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** Streets of 40 kW were forecast at up to 71.
- **Cause:** The heaters stayed in other load, and were added again.
- **Fix:** Their modelled draw is taken off. See [histories that lack a part](../histories-that-lack-a-part.md).
- **Test:** `TestAMetersHistoryWithoutAllOfItsDevicesIsNoWorseThanNone` in internal/decide/forecast
