# A flicker and then an order's end lose a cut

- **Status:** fixed
- **Found by:** the independent test of [schedules in events' plans](event_plans_have_no_pickup.md), which caused it
- **How it showed:** The power flickers 125 minutes before a cut, and the order ends five minutes later. Homes follow their schedules through the cut, and give 3.8 kW of 40.
- **Cause:** With no order, the protector's look takes over from no schedule, and an event's planner cannot.
- **Fix:** A look with no order still takes over where a device holds a plan with a cut to make. The same case gives 36.0 kW, against 36.7 if the order has no end.
- **Test:** `TestACutIsMadeAfterAnOutageThatItsOrderBarelyOutlasts`
