# An emergency cut inside a deep event was reported short

- **Status:** fixed
- **Found by:** the review of 046e874a, in the console
- **How it showed:** It was reported to give 13.7 kW of 18.8, with no shortfall. That run, in which servers failed, was not repeated. One of twelve simulated runs with no faults gave 4.8 of 8.6.
- **Cause:** Its share was what the other event's depth left over the whole feeder, whatever it had promised of its own transformer.
- **Fix:** Its weight is at least its own promise's. That run gives 8.9 kW, and none of the twelve is short.
- **Test:** `TestAnEmergencyCutInsideAnEventIsReportedWithWhatItPromised` in internal/verify/sim/virtual
