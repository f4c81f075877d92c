# After an upgrade, a vendor's correction changed nothing

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Firm kW stayed at 27.9 where 17.8 was true.
- **Cause:** What an earlier release had imported had no figures for single devices, so no correction could be seen.
- **Fix:** Such sums are shared among the heaters by what each was learned to need. The houses are then right. Other load is an estimate: it was 16.1 kW for a true 18, where it had been 8.8. One file of all devices makes it exact.
- **Test:** `TestAVendorCorrectsWhatAnEarlierReleaseImported` in internal/decide/forecast
