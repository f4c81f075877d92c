# House meters hide a quarter-hour that is high every day

- **Status:** open
- **Found by:** `experiments/accuracy`, with `base_load_csv`
- **How it showed:** Other load passed three standard deviations of its forecast on 59% of streets, against 5% with live meters. [The journal](../house-meters.md#the-margin) has the table.
- **Cause:** Readings are summed by the hour. Swings within one are inferred from how hours differ from their neighbours, so those that leave the hours smooth, as timers do, are not seen.
- **What might mend it:** Sum by the quarter-hour. The enrolled devices' draw would have to be kept that finely too, to be taken off.
- **Test:** `TestHouseMetersShowAQuarterHourThatIsHighEveryDay` in internal/decide/forecast
