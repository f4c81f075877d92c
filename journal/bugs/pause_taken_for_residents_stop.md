# A session that a pause ended passes for a resident's stop

- **Status:** fixed
- **Found by:** the independent test of the hub's fixes
- **How it showed:** A charger ended its session after ten seconds at 0 A, with no reason and the session's own card. The car never charged again.
- **Cause:** No reason and a card were read as a stop by hand, as the standard allows.
- **Fix:** That is believed only outside a pause, or of another card than began the session. On such a charger, a resident who stops a paused session with the same card gets a new one. That is the lesser harm.
- **Test:** `TestAStopThatIsOnlyImpliedStrandsNoPausedCar` in internal/hub/steward
