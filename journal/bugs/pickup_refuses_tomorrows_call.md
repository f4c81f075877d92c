# A pickup refuses tomorrow's call

- **Status:** open: partly fixed
- **Found by:** an independent trial
- **How it showed:** While pickup schedules ran, calls for 2 to 24 hours later got 0 kW.
- **Cause:** A device in a pickup was left out, whenever the cut began.
- **Fix:** It counts if the notice is over two hours, its schedule ends by itself 15 minutes before the cut, and its home has had five hours to warm up. Where over a tenth of the devices wait so, the call is sized with no first plans, as a distant one is.
- **Cost:** Such a call has no plans at its admission. They follow from the next round on.
- **What is left:** Sooner cuts are refused until plans have taken over. Counting on the takeover broke promises when [the order was ended](ended_order_drops_cut_called_in_pickup.md) or [links failed](call_in_pickup_has_no_first_plans.md). They need first plans that take over at a later time.
- **Test:** `TestACutThatIsCalledInAPickupIsPromisedAndMade` and, for what is left, `TestAPickupStillRefusesACallForTheNextHours` and `TestACallForTwoHoursIntoAPickupIsStillOfferedNothing` in internal/decide/owner
