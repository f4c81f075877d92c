# A flicker refuses an emergency cut

- **Status:** fixed
- **Found by:** an independent trial
- **How it showed:** Four minutes after a flicker under protection, a shed was refused. If the order had ended, it was refused 40 minutes later too.
- **Cause:** Plans took over from the pickups only at the next routine look, up to 15 minutes later, and never once the order had ended.
- **Fix:** A street's flicker brings a look at once, and plans take over after a flicker with or without an order.
- **Limit:** A shed can still be refused until that look, which comes within two minutes of the reports.
- **Test:** `TestACutThatIsCalledInAPickupIsPromisedAndMade` in internal/decide/owner
