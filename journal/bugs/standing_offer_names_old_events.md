# An offer that stood named events which had been replaced

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** An extension that was confirmed on 150 kW got 0, just after the cut before it was amended. A cut that was cancelled and called again was refused for minutes, while a preview offered 314 kW.
- **Cause:** A sizing kept the ids of the events beside it. The same cut under a new id matched it, and replicas then refused the promise.
- **Fix:** An offer takes those ids from the problem that it was asked.
- **Cost:** None.
- **Test:** `TestAnOfferThatStandsNamesTheEventsBesideItNow` in internal/decide/owner
