# A confirmed call passes a limit that was set after its preview

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It was admitted with 24 kW. Eight homes that lost their links were cut, and had no settlement row.
- **Cause:** A kept offer did not depend on the programme.
- **Fix:** New limits raise every partition's basis, which voids kept offers and bookings on their way.
- **Test:** `TestAConfirmedCallSeesALimitThatWasSetAfterItsPreview` in internal/decide/owner
