# Heat pumps with strips behind hubs pick up together

- **Status:** open
- **Found by:** a sweep of `real-homes` behind hubs
- **How it showed:** After an hour's outage the excess pickup was 70 to 72% of the unprotected one, against 38 to 43% with the held setpoint of 046e874a.
- **Cause:** A setpoint that starts the strips at the floor behind a dead hub starts the compressor a degree above it.
- **Fix:** In part. That heat stands for the first turn, which nearly halves the pickup after 25 minutes, and takes 3 to 10 points off after an hour. With no turns at all it is no lower, and a lower setpoint is unsafe. [The figures](../strips-behind-a-dead-hub.md#after-an-outage) include a run that recovers late.
- **Test:** `TestHeatAtAHubsSetpointStandsForTheFirstTurn` in internal/verify/sim/virtual
