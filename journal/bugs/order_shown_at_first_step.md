# An order is shown at its first limit, or as ending before it starts

- **Status:** fixed
- **Found by:** using the console of 5446114d
- **How it showed:** A limit of 400 kW that had stepped to 220 was listed as 400. An order that was ended a week before its start had that end.
- **Cause:** The lists showed the order's stored fields.
- **Fix:** The API gives `present_limit_kw`, `next_step` and `never_began`, and no end before the start.
- **Test:** `TestOrdersAndListsAreShownAsTheyStand` in internal/operate/console
