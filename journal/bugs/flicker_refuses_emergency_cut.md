# A flicker refuses an emergency cut

- **Status:** open: partly fixed
- **Found by:** an independent trial
- **How it showed:** Four minutes after a flicker under protection, a shed was refused. If the order had ended, it was refused 40 minutes later too.
- **Cause:** Plans took over from the pickups only at the next routine look, up to 15 minutes later, and never once the order had ended.
- **Fix:** A street's flicker brings a look at once, and plans take over after a flicker with or without an order.
- **What is left:** A shed or a near call is still refused until devices have acknowledged the takeover: about two minutes, plus the delay of their links. The refusal does not say to try again. Counting on the takeover sooner [made promises with no plans](call_in_pickup_has_no_first_plans.md).
- **Test:** `TestACutThatIsCalledInAPickupIsPromisedAndMade` and, for what is left, `TestAShedJustAfterAFlickerIsStillOfferedNothing` in internal/decide/owner
