# A hybrid inverter's panels counted as its battery

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A resting battery was reported to supply 3 kW. Once that was mended, one that supplied 1 kW beside 3 kW of panels was still reported to supply 4.
- **Cause:** With neither model 160 nor 802, the inverter's output stood for the battery's.
- **Fix:** It does so only while model 124 says that the battery is discharging, and only up to its limit. Model 802's power takes its sign from that state.
  The rest was first given up, since no register tells the two apart. But the state of charge does, over minutes. The steward compares the output with the charge's fall, from one of its steps to another about four minutes later, and takes the difference off as the panels'. An offset was chosen over a bound on the supply, which would lag every change of the home's load at night too. A difference under a tenth of the output is left alone. Bounding the supply by the home's load would hide a programme that exports.

  | Two hours, on a modelled 10 kWh battery | Supplied, Wh | Reported, with a charge in steps of 1% | Of 0.01% |
  |---|---|---|---|
  | At night, with a cycling load | 3,575 | 3,573 | 3,573 |
  | Beside 3 kW of panels, which give 6,000 Wh | 2,000 | 2,317 | 2,133 |
  | Under moving clouds | 3,575 | 3,985 | 3,784 |
  | At sunset | 3,000 | 2,969 | 3,019 |
  | Under clouds, forced to supply at least what it does | 4,000 | 4,833 | 4,525 |

  What is left comes from the first minutes, from the inverter's losses, and in the last row from errors that can only go one way.
- **Test:** `TestABatterySuppliesOnlyWhatItsChargeLoses` in internal/hub/steward. `TestPanelsAreNotTheBattery`, `TestAnOutputThatMayIncludePanelsIsMarked`, `TestABanksStateOutranksTheSignOfItsPower` and `TestPanelsAddNothingToALimitedSupply` in internal/hub/sunspec
