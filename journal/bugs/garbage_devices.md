# A transformer with several unmeasured heaters can pass its limit in recovery

- **Status:** open (more room costs kW, and brings overloads of its own)
- **Found by:** `garbage_devices`, in which a tenth of the devices report random values
- **How it showed:** Which devices they are matters. With the script's first choice the peak is 46 to 49.0 kW on a limit of 49, and most of its early faults were its own rounding. So it seemed mended.
  A choice that puts five on one transformer passed the limit in five runs of eight, for 3 to 5 minutes, at 49.6 to 52.0 kW. 982751f3 gave 52.0.
  With a quarter of the devices wild it did so in six of six, on streets that would also pass it with no event.
- **Cause:** The ledger allows a heater with no plan its mean draw, and it runs at full power. Some 35 minutes after the cut, four of those five ran together while the neighbours' turns filled the rest.
- **Fix:** In part. Room is kept for the largest unmeasured heater to run flat out. Each pair below has the same choices of devices, of which 10% to 25% are wild.

  | Room kept | Runs that passed the limit | Minutes over; worst peak | kW admitted, mean |
  |---|---|---|---|
  | None | 3 of 6 | 38; 55.0 kW | 177 |
  | For the largest | 3 of 6 | 20; 52.0 | 176 |
  | For the largest, on a later planner | 3 of 12 | 25; 55.0 | 183 |
  | For 1.5 standard deviations of them all, on that planner | 2 of 12 | 18; 52.0 | 171 |

  The last moved the fault rather than mended it: one street that had been sound ran to 52 kW in the cut itself, with 15 kW granted and nine sound heaters running.
  Room for 2.5 was [worse still](../the-room-as-a-witness.md#what-failed). A cure probably needs the planner to go on rotating a street whose room is less than its homes' mean draw.
  The script now prints the same streets with no event. In one run they were over the limit for 63 minutes, with a quarter hour of 55.1 kW, against no minutes and 47.5 kW with the event. A second run was over for 3. So the event takes away nearly all of an overload that would be there anyway.
- **Test:** `TestHeatersThatReportNonsenseStillLetATightStreetPassItsLimit` in internal/decide/owner, which is expected to fail. `TestRoomIsKeptForAllThatAnUnmeasuredHeaterCanDraw` in internal/decide/forecast checks only the room.
