# A charger that waits for its central system never charged

- **Status:** fixed
- **Found by:** the review of 5446114d
- **How it showed:** Behind the hub, its car stayed at Preparing for good, even with no plan.
- **Cause:** The hub began a session only in place of one that a pause had ended.
- **Fix:** While it knows of no card for a charger, it begins one for a car that has had none for 20 seconds. Such a charger looks exactly like one that waits for a card, so starting every car would have made [cards](charger_in_the_clear_takes_any_card.md) pointless. A session that has ended is not begun again, since a stop by hand need give no reason, unless the charger says that it rebooted or lost power.
- **Test:** `TestAChargerThatWaitsForItsCentralSystemIsStarted` in internal/hub/steward, and `TestWhatACarNeedsFollowsItsChargersCards` in internal/hub/ocpp
