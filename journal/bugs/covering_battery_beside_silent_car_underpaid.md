# A home whose battery covers it is underpaid if its charger is silent in the cut

- **Status:** open
- **Found by:** repeating an earlier bug's steps on real servers
- **How it shows:** Eight homes have a car, and a battery that covers whatever the home draws. Their chargers are offline from five minutes into a cut until after it. The homes gave 50 kWh, and were paid for 39. With the chargers online they were paid for 50.
- **Cause:** It came with 7b8fadad, before which they were paid for 55. Since then such a battery is taken to follow its home's load in more hours. It is not traced further.
- **Fix:** None yet.
- **Test:** None in Go yet
