# The judge called a sound booking overbooked
- **Status:** fixed, before any release had it
- **Found by:** a run of `deep-cold-notice` at a scale of 0.01, on a build made from b432cf0
- **How it showed:** "t135: a booking lets devices draw 71463 W at 07:14, 2300 W more than fits".
- **Cause:** The judge, not the ledger. It added a thermostat's swing to its debt in the minute before the first hold, and only then asked whether the catching up was within its three minutes of grace. So a catching up that ended just as a hold began had no grace. The same build with only that order changed passes the same run.
- **Fix:** 433dc31 adds the swing afterwards. The judge of 83ba994 also rejects seed 277 of `TestJudgeAcceptsAllThatTheLedgerDoes` on today's ledger, because it knows no swing and so takes an old charge for a new one. Today's judge accepts 6,000 seeds.
- **Test:** `TestCatchingUpThatEndsAsAHoldBeginsHasItsGrace` in internal/verify/judge/booking_test.go
