# A home whose battery covers it is underpaid if its charger is silent in the cut

- **Status:** fixed
- **Found by:** repeating an earlier bug's steps on real servers
- **How it showed:** Eight homes have a car, and a battery that covers whatever the home draws. Their chargers are offline from five minutes into a cut until after it. The homes gave 50 kWh, and were paid for 39. With the chargers online they were paid for 50.
- **Cause:** Since 7b8fadad such a battery's plan caps its charging and names no discharge. A gap was filled as if a capped battery supplied only what its plan named, so all that it did supply was put down to some other programme, and taken off its baseline. The battery waits for its silent charger, which makes a gap of the cut. Its own silence did the same. The first suspect, that commit's change to the battery's forecast, was innocent.
- **Fix:** Where a plan names no discharge, a silent battery goes on with its own. The eight homes now give 50.6 kWh and are paid for 50.6.
- **Test:** `TestASilentBatteryThatIsLeftToCoverItsHomeCountsOnlyWhatItSpared` in internal/decide/settle
