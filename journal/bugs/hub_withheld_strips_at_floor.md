# A hub kept the strips off below the floor

- **Status:** fixed
- **Found by:** reading the hub's floor rule, after real-homes-cold behind hubs had one comfort breach (scale 0.2, seed 3)
- **Cause:** At the floor the hub kept its held setpoint while the compressor ran. Strips start about 1.5 °C below a setpoint, so a room that the compressor could not hold fell a degree under its floor.
- **Fix:** Where firmware would add the strips, the hub gives the resident's own setpoint, until the room is 0.3 °C above the floor.
- **Test:** `TestStripsAreCalledWhenTheCompressorCannotHoldTheFloor` in device
