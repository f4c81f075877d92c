# After an upgrade, a vendor's correction changed nothing

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Firm kW stayed at 27.9 where 17.8 was true.
- **Cause:** What an earlier release had imported had no figures for single devices, so no correction could be seen.
- **Fix:** Such sums are shared among the heaters by the heat that each has used, and a device's share takes the shape of its new file. Flat shares were tried first, and left firm kW at 40 for a true 21.
- **Test:** `TestAVendorCorrectsWhatAnEarlierReleaseImported` in internal/decide/forecast
