# The judge took an old charge for a new one, where strips barely needed their last minute
- **Status:** fixed
- **Found by:** a run of `deep-cold` at a scale of 0.01, seed 37, with a planner that was being tried out
- **How it showed:** "t14: a booking lets devices draw 65320 W at 05:34, 925 W more than fits", for two minutes. The ledger had 64,625 W in turns and catching up, on a limit of 63,700 W, both before and after that booking. The judge agreed on the sum, but held that the booking had added 3 kW of it.
- **Cause:** The judge, not the ledger. A 3 kW heat pump with 7.5 kW of strips owed about 2,146 Wh. To tell what was already charged, the judge takes the greater of its own debt and the dispatcher's, which is rounded up. But a greater debt can end sooner: it may earn one more minute of strips, which here does the work of nearly eight without. Under the old plan the ledger charges a debt of 128,759 watt-minutes for 12 minutes of strips and until minute 273, and one of 128,760 for 13 and until 267. The judge had 267, and three minutes of grace did not reach 271 and 272.
- **Wrong guesses:** a range of restart slots that the judge missed, or a plan booked and never sent. Rounding alone explains it.
- **Fix:** For the earlier charge alone, the judge also follows the plan with the strips stopping at a debt that is higher by one minute of catching up. That changes nothing unless their last minute was within so much of not being needed. A longer grace for every home with strips would have hidden real additions. The same history now passes. e5a8bef9 had mended the opposite case, in the sum after a booking.
- **Test:** `TestEarlierChargeAllowsForStripsThatStopAMinuteSooner` in internal/verify/judge/booking_test.go
