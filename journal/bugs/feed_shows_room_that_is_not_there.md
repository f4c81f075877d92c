# The live feed showed room that no raise could have

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Two events on the same homes showed 214 kW where raises added 107. One still showed 100 kW ten minutes after the other had taken all. There was room in a freeze, and none under 1,000 homes.
- **Cause:** The feed added each event's room. Only a partition's first event was compared with what had changed.
- **Fix:** A partition counts once, with its most for any event. Each estimate is checked by itself, is dropped when another event changes, and is kept for events of any size.
- **Cost:** A small event makes one more search every 20 minutes.
- **Test:** `TestEventsOnTheSameHomesShareTheirRoom` in internal/operate/livefeed, and `TestTheLiveFeedsRoomFollowsEachEvent` in internal/decide/owner
