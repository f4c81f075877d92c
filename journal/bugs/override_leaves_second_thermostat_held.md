# An override left the home's other timed thermostat held

- **Status:** fixed
- **Found by:** the review of b74b1ce9, with a real bridge and no fault
- **How it showed:** A resident dismissed the hold on one of two thermostats. The other kept its own, with over three hours to run, though an opt-out freed it in two minutes.
- **Cause:** An earlier end needs room in every minute until the old one, which a tight transformer lacks. A removal needs less, but only homes that an operator had taken out got one.
- **Fix:** An override of another device in the home now earns a removal too, from format 8 on.
- **Cost:** None
- **Test:** `TestAnOverrideFreesTheHomesOtherTimedThermostatThoughLaterRestartsAreAtRisk` in internal/decide/owner
