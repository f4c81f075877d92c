# The evening of a day that is asked for all there is gives less than its promise

- **Status:** fixed
- **Found by:** `two-peaks`, with both peaks asked for 4 kW a home
- **How it showed:** The evening was admitted 1.92 and its worst quarter hour gave 0.78 (seed 8101). At 0.6 of the size it was 1.82 and 1.23; at 0.3, 1.66 and 1.73, and with seed 8102, 1.88 and 0.96. In those three its mean was above the promise, and every morning was delivered. Feeders reached 116 to 126% of their no-event peak.
- **Cause:** A forecast for a later day began with each thermostat's phase as it was at the call. After a sunny afternoon most were off, and they came back together an hour into that day: 2.65 MW, on a feeder whose peak was 2.15.
  That set the ceiling, so the offer counted on recovering at 8.2 kW a home where the night had 6.65. Once the true ceiling applied, comfort ended the cut. The homes were not colder than simulated, as had been guessed.
- **Fix:** A later day's load is the heaters' mean. Seed 8102 is then admitted 1.20 and 1.18, and gives 1.11 and 1.85.
- **Test:** `TestTheEveningOfADayAskedForAllIsDelivered` in internal/verify/sim/virtual
