# Thermostats in an automatic mode halved their neighbours' admission

- **Status:** fixed
- **Found by:** an outside check of 5446114d
- **How it showed:** A quarter of the thermostats reported the middle of their heating and cooling setpoints, 1.5 to 3 °C too high. The other homes were admitted 0.41 to 0.69 of their part.
- **Cause:** There were two, both before such a device is named `offset_sensor`. Its switches, far from its setpoint, widened the deadband that its whole zone is taken to have, and the true ones were then passed over as too narrow.
  And it was expected to run flat out until its room caught up, which came off the offer. Finding its offset took two whole runs after a rest, about five hours.
  The protocol did not say which setpoint to send. The hub's drivers were not at fault: they read the heating one.
- **Fix:** A switch far from the setpoint counts only if the last was as far on the other side. A run that ends in a cold room, for longer than a defrost, gives the offset at once, for as long as the room stays there.
  After three hours and after ten, the neighbours now get 0.88 or more of their part. The protocol asks for the heating setpoint.
- **Limit:** With no history, the share is still 0.5 to 0.6 in the first hour and a half. Until a heater stops, nothing tells it from one that is truly catching up. The device itself gives little, as [one whose sensor reads low](low_sensor_gives_little.md) does.
  Ten identical homes that are left out and cycle in step still take the share to 0.5, whatever keeps them out. Their swing above their mean comes off the offer, though it would come with no event too.
- **Test:** `TestThermostatsThatReportAHighSetpointCostTheirNeighboursLittle` in internal/decide/owner
