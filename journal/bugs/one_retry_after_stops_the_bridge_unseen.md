# One 429 stopped the bridge unseen

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A refusal asked for an hour. A call was then promised 13.8 kW and held nobody, with no alarm.
- **Cause:** A fault needed three failures in a row, and the notice ignored the wait. Refused writes among sound looks raised nothing either.
- **Fix:** A wait of a minute or more is a fault at once, and counts in the notice. So do writes that are all refused for a minute.
- **Cost:** While a room may be held, a longer wait is cut to five minutes, so that its hold can be taken away.
- **Test:** `TestABridgeThatCannotWriteSaysSo` in internal/bridge/account
