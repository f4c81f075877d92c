# House meters hide a quarter-hour that is high every day

- **Status:** fixed
- **Found by:** `experiments/accuracy`, with `base_load_csv`
- **How it showed:** Other load passed three standard deviations of its forecast on 59% of streets, against 5% with live meters. [The journal](../house-meters.md#the-margin) has the table.
- **Cause:** Readings are summed by the hour. Swings within one are inferred from how hours differ from their neighbours, so those that leave the hours smooth, as timers do, are not seen.
- **Fix:** Sums are kept by the quarter hour too. What a quarter has stood above its hour on two days of three is held back from the headroom then. It is not added to the expected load, since the enrolled devices' part of it is not known, and a higher peak would raise the feeder's ceiling.
- **Test:** `TestHouseMetersShowAQuarterHourThatIsHighEveryDay` in internal/decide/forecast
