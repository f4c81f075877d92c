# Old releases of homes that were never held blocked a new one

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 409 with 20 kW to spare.
- **Cause:** Running on was counted from now for every released home.
- **Fix:** It is charged once, as a held home is lifted.
- **Test:** `TestEarlierReleasesOfHomesThatWereNeverHeldTakeNoRoom` in internal/decide/owner
