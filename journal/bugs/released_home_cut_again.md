# A released home was cut again through its new thermostat

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It was held for over two hours of the same cut.
- **Cause:** The release was only on the devices that the home had then.
- **Fix:** A device that joins a home takes over its release.
- **Test:** `TestReleasedHomeStaysOutWithANewThermostat` in internal/decide/owner
