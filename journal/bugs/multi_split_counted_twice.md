# Indoor units that shared a meter were counted twice

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** They were paid 96 kWh for 66, and their neighbours stayed cold.
- **Cause:** A home's devices were summed, and each seemed to draw in the other's turn.
- **Fix:** Heat pumps of a home whose figures move alike are counted once. See [the room as a witness](../the-room-as-a-witness.md).
- **Test:** `TestDevicesThatObeyAndMisreportFareAsSoundOnesDo` in internal/decide/owner
