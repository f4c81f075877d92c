# A home whose sensor reads low gives little

- **Status:** open (its reports cannot show that a deeper cut is safe)
- **Found by:** a street on which 8 of 20 heat pumps report their rooms 2 °C low
- **How it showed:** They gave nothing and were paid nothing, where sound ones were paid 22 kWh. On real servers they gave about as little at 982751f3.
  With no history, seven of the eight had not been found twelve hours on. Room was kept for heat that they did not need, and a neighbour was at 19.5 °C four hours after the cut.
- **Cause:** The comfort floor is 2.5 °C under the setpoint, and such a reading touches that in each ordinary cycle.
  A unit whose own sensor hangs warm, beside a room sensor that is right, sends the same reports from a room that truly is at 19 °C.
- **Fix:** None. Measuring the floor from where the room rests would take that second home to 17 °C, or set off floor runs that no ledger allowed for. The device would have to say which reading its floor goes by.
- **Test:** `TestHomesWhoseSensorsReadLowStillGiveLittle` in internal/decide/owner, which is expected to fail
