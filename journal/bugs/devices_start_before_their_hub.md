# After an outage, devices start before their hub

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** Pickup behind hubs is about 65% of the unprotected one, against 22 to 25% with firmware. Its schedules also leave out a defrost's strips.
- **Cause:** A free thermostat runs until its hub has started. Only a setback that stood before the outage could stop it.
- **Fix:** None. Keeping room for one defrost on each transformer changed no figure on three seeds of `real-homes` (scale 0.05, 80% single-speed, all behind hubs, protected, an hour's outage): pickup stayed at 61.6, 64.4 and 61.0%. 046e874a gives 32.2, 28.1 and 31.3% there, with 1.4 to 1.5 degree-hours of cold for 0.85. The likely cause, which was not isolated, is [the higher held setpoint](../strips-behind-a-dead-hub.md) that starts strips at the floor.
- **Test:** `TestNothingHoldsAHeaterUntilItsHubHasStarted` in internal/hub/steward shows the first part
