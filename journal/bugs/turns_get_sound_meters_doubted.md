# Under protection, sound meters were doubted

- **Status:** fixed
- **Found by:** asking why `protect` had gone from 0.3% of its twins' time over the limit to as much as 2.8%
- **How it showed:** On streets of electric heat, 21 meters of 40 were said to read a third of the true load. One street's headroom fell from 39 kW to 16, its homes went short, and quarter-hours were given up to warm them.
- **Cause:** A meter's lasting gain is how far it moves with its heaters. Turns keep the load level, so the steps that are left are mostly late reports, which no meter shows. Leaving out the minutes of a swap had covered only large swaps.
- **Fix:** No step counts while over a quarter of the devices take protecting turns. On 40 such streets, time over the limit fell from 3.7, 5.2 and 1.2% to 0.1% or less.
- **Wrong guesses first:** That those streets simply did not fit; a larger share of cold homes for them; giving up quarter-hours in runs, or as late as possible; a pause of half an hour after each swap.
- **Test:** `TestTurnsCastNoDoubtOnSoundMeters` in internal/verify/sim/virtual
