# An amendment beside another event can leave empty rows in its settlement

- **Status:** fixed
- **Found by:** the seeded test of mixed events, on seed 1204 of 1201 to 1600, and on 3 of 600 later ones
- **How it showed:** An event is amended to a smaller ask 15 minutes before its cut, which overlaps another's. Three homes that it does not count have rows for it, all of 0 kWh.
- **Cause:** We guessed that the other event's caps were to blame, and were wrong. The three had been overridden, so they took no new plan, and settlement inferred that they had not heard of the amendment.
- **Fix:** The homes that an amendment inherits are written on [its roll](../the-roll.md) as it is admitted. An overridden home is not among them, and those that are count as well as earn.
- **Test:** `TestAHomeThatAnAmendmentLetsGoGetsNoRow` in internal/decide/owner
