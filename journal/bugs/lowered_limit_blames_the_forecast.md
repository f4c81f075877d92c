# A shortfall from a lowered limit blames the forecast

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An event fell from 155 to 62 kW, and its page, alarm and record named the forecast.
- **Cause:** No cause stood for a programme's limits.
- **Fix:** The cause is `programme_limit` if a home that the promise rested on is now kept out.
- **Test:** `TestAnEventThatLosesItsHomesToALoweredLimitSaysSo` in internal/decide/owner
