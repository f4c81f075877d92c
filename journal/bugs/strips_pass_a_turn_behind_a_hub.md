# Strips pass a turn's cap behind a hub

- **Status:** fixed
- **Found by:** `real-homes` (scale 0.05, 80% single-speed, all behind hubs), protected through an hour's outage
- **How it showed:** Heat pumps drew 10.5 kW under a cap of 3 kW, for 10 to 30 s at a time, on 4 of seeds 1 to 8.
- **Cause:** There were three. The hub raised the setpoint by air that the strips had just warmed, which started them again as it cooled. It did not send a step that was within 0.3 °C of the resident's setting. And the held setpoint starts strips near the floor, which in a turn was not reported as a floor run.
- **Fix:** It leads the room by 0.4 °C less for two minutes after strips have run, and takes a step that is large enough to be sent. The last case draws as much as before, but is reported as the floor run that it is.
- **Test:** `TestStripsInATurnThatDoesNotCoverThem` in device
