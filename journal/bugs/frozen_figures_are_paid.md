# Figures that stood still through a cut were paid

- **Status:** fixed
- **Found by:** the review of 5446114d
- **How it showed:** A bridge repeated 20 heaters' last figures through a cut that they ignored. They were paid 14 kWh, where true figures gave 7 or 8, though their true totals came back after the cut.
- **Cause:** A total that stands still at 0 W was believed, and the leap with which it came back was left out as impossible.
- **Fix:** That leap marks the device as [not measured](../paying-by-evidence.md). It gets its class's mean, unless its total shows that it drew more. The same trial pays 8.8 kWh, where true figures give 8.6.
  A freeze that outlasts the 12 hours of recovery is not found so. The heater is then taken to have stopped, or to ignore its plans.
- **Test:** `TestADeviceIsNotPaidByFiguresThatAreFrozenLateOrNotBorneOut` in internal/decide/owner
