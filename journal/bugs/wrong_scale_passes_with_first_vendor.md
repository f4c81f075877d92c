# A meter's history at 2.5 times the true load was accepted with half of its devices

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** Four of five such meters passed, and the forecast was 492 kW for a true 201. A meter at a quarter of the load, imported before its devices, gave other load of -22 kW.
- **Cause:** Half of the devices cannot tell such a meter from a sound one, and it was not judged again when the rest came.
- **Fix:** The kept loads are judged again whenever a file adds devices. The fault may be in either file, so they are only shelved, and come back if the devices are corrected.
- **Test:** `TestAMetersHistoryIsJudgedByDevicesThatComeAfterIt` and `TestAWrongFileOfDevicesErasesNoMetersHistory` in internal/decide/forecast
