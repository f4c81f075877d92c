# A cut just after an outage can add catching up to minutes that are full

- **Status:** open
- **Found by:** the test of promises under protection, on one seed of three
- **How it shows:** The judge finds 12 overbooked minutes on one transformer. Its homes are charged 39 kW for their pickups and caps together, which is 9 kW more than fits. A furnace that had no plan at the outage is then booked for half an hour's cut, and its catching up adds 375 W to those minutes.
- **Cause:** The ledger finds that the booking adds nothing: its total for the minute is 40,250 W before and after. So it already charged the furnace in full under a plan with no caps, probably for the outage's debt. The judge allows it only its normal draw under that plan. Which of the two is right was not traced.
- **Fix:** None was tried.
- **Test:** `TestACutAfterAnOutageStillAddsToMinutesThatAreFull` in internal/verify/sim/virtual, which is expected to fail
