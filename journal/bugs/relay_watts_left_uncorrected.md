# Relays' watts were left a fifth too high

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** On feeders of 250 homes with quarter-hour meters, 1.19 kW a home was reported for 0.98.
- **Cause:** A correction within two standard deviations was dropped, so doubt was paid for.
- **Fix:** An estimate that relays overstate by more than a tenth counts in reports and pay from one standard deviation. Plans and promises still wait for two: using it there overloaded a protected transformer in a test. So on noisy feeders, relays whose nameplate is right can be underpaid by chance until meters say more. Each feeder is still judged alone, and hourly meters still show nothing.
- **Test:** `TestReportsOfStreetsThatOnceMisledThem` in internal/verify/sim/virtual
