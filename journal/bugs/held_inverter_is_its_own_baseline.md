# A held inverter was its own baseline

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With sensors in steps of 0.2 °C and level weather, a quarter hour was reported 0.69 to 0.85 kW a home too low, in a cut of 1.0.
- **Cause:** A mirror that was waiting for its zone to be known never noted that a plan had set the house apart from it.
- **Fix:** That is noted before anything else.
- **Test:** `TestAHeldInverterIsNotItsOwnBaseline` in internal/decide/forecast
