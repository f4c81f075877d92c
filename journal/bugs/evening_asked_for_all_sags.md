# The evening of a day that is asked for all there is gives less than its promise

- **Status:** open
- **Found by:** `two-peaks`, with both peaks asked for 4 kW a home
- **How it showed:** The evening was admitted 1.92 and its worst quarter hour gave 0.78 (seed 8101). At 0.6 of the size it was 1.82 and 1.23; at 0.3, 1.66 and 1.73, and with seed 8102, 1.88 and 0.96. In those three its mean was above the promise, and every morning was delivered. Feeders reached 116 to 126% of their no-event peak.
- **Cause:** Not traced. With seed 8102 the evening gives 2.1 to 2.35 for two and a half hours, about 1.1 for 45 minutes, and then 2.0 again. Between the peaks homes got back about two thirds of the morning's heat. So they may begin colder than simulated and reach their floors together. It is admitted more than the morning in all three, which is suspect in itself.
- **Fix:** None. Holding the morning to its promise [gained nothing](../days-of-peaks.md#delivering-more-than-the-promise). Compare the simulated lack at 16:00 with the true one first.
- **Test:** `TestTheEveningOfADayAskedForAllIsKnownToSag` in internal/verify/sim/virtual, which fails once it is mended
