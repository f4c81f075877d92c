# Late figures lowered the pay of a whole feeder

- **Status:** fixed to within 2% after three hours, given meters that read by the minute. [The rest is open](late_figures_with_coarse_sensor_underpaid.md)
- **Found by:** tracing why heaters with late figures had low baselines
- **How it showed:** Two heaters in five reported 25 minutes late. Every heater's watts, the sound ones' too, were multiplied by 0.64 to 0.78 in plans, reports and pay.
- **Cause:** A meter shows nothing at a switch that is reported late. Calibration took that for watts that all heaters overstate.
- **Fix:** It counts the switches of which a meter shows nothing, beyond chance, and takes their share out. The share is of all switches, which errs low, and its own error widens what counts as chance. Leaving out those that other load had blurred gave sound watts 1.00, but put a true 0.80 at 0.89 to 0.96, which would overpay. Weighing them by squared watts gave sound watts 0.91. Sound fleets show a share of up to 5%, and taking that out worsened two scenarios' reports, so a share under a tenth needs stronger evidence.
- **Test:** `TestLateFiguresDoNotScaleDownTheirNeighbours` in internal/decide/forecast
