# A flicker and then an order's end lose a cut

- **Status:** open
- **Found by:** the independent test of [schedules in events' plans](event_plans_have_no_pickup.md), which caused it
- **How it shows:** The power flickers 125 minutes before a cut, and the order ends five minutes later. Homes follow their schedules through the cut, and give 3.8 kW of 40.
- **Cause:** With no order, the protector's look takes over from no schedule, and an event's planner cannot.
- **Fix:** None yet. A look should still take over where devices hold an event's plan.
- **Test:** knownbugs/protection/flicker_and_orders_end_lose_cut.py
