# A hybrid inverter's panels count as its battery

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** A resting battery was reported to supply 3 kW.
- **Cause:** With neither model 160 nor 802, the inverter's output stood for the battery's.
- **Fix:** It does so only while model 124 says that the battery is discharging, and only up to its limit. Panels still count while it discharges by its own programme, with no limit: no register then tells the two apart. Bounding it by the home's load would hide a programme that exports, and so raise its baseline. Model 802's power takes its sign from that state.
- **Test:** `TestPanelsAreNotTheBattery`, `TestABanksStateOutranksTheSignOfItsPower` and `TestPanelsAddNothingToALimitedSupply` in internal/hub/sunspec
