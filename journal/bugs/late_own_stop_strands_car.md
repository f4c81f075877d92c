# A charger's own stop, told late, strands its car

- **Status:** fixed
- **Found by:** the review of 3da4de52
- **How it showed:** A paused charger ended its session offline. It told that, with the first card and no reason, after the hub had begun another. The hub ended the new session, and the car drew nothing.
- **Cause:** The stop's card was compared with that of the hub's new session, so it passed for a new card. This came with 3da4de52.
- **Fix:** It is compared with the card of the session that the stop names. If that is unknown, as after a restart, the stop is taken for the charger's own.
- **Test:** `TestALateStopsCardIsComparedWithItsOwnSessions` in internal/hub/ocpp
