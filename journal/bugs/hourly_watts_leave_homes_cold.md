# Heat pumps that gave an hour's mean as their watts were left cold and unpaid

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** 16 of 20 homes were under 19.2 °C four hours after the cut. So were homes whose heat pumps gave no watts and no total.
- **Cause:** Defiance and unused turns were found from watts alone, and such a device got no more turns.
- **Fix:** The total and the room are witnesses too, and a stand-in gives the draw. See [the room as a witness](../the-room-as-a-witness.md).
- **Test:** `TestDevicesThatObeyAndMisreportFareAsSoundOnesDo` in internal/decide/owner
