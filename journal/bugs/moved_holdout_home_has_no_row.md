# A home that was left out and then moved had no row

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Such homes moved out of the scope before the start, were not paid, and were exported as `free`. The export also listed any moved home under its first feeder.
- **Cause:** Only a home with a plan was followed out of the scope.
- **Fix:** One that was left out is followed too. The export lists a home where its row does.
- **Cost:** None.
- **Test:** `TestPay` in internal/verify/sim/cluster
