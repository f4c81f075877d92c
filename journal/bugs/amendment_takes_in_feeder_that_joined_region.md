# An amendment takes in a feeder that has joined the region

- **Status:** fixed
- **Found by:** reading the code, while fixing [its opposite](amendment_drops_feeder_that_changed_region.md)
- **How it showed:** An event was called on a region with 40 homes, and an import moved another feeder into that region. Changing only the event's length gave it 60 homes, and so half as much again of an ask per home. Confirming it after a restore did the same.
  The manual says that what an amendment leaves out stays as it is, and an event that is left alone keeps the feeders that it was called on.
- **Cause:** The call's names were looked up afresh. Feeders that they had lost were added, but those that they had gained were not taken away.
- **Fix:** From level 7, a region's or a substation's name that has gained a feeder is replaced by the names of the event's own. A feeder that was only renamed is no gain. A call on the whole fleet still means the whole fleet.
  A scope cannot say "this feeder, but not the region of the same name", so a feeder that shares its region's name still brings the region.
- **Test:** `TestAnEventThatIsCalledAgainLeavesOutAFeederThatJoinedItsRegion` in internal/state/control
