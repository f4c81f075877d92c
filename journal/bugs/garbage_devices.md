# A transformer with a doubted heater could reach its limit in recovery

- **Status:** fixed
- **Found by:** a rerun of `garbage_devices`, in which a tenth of the devices report random values
- **How it showed:** Five runs of six had two or three minutes over the limit, with peaks of 49.0 to 49.6 kW.
- **Cause:** Most of those minutes were the script's rounding. Other load of 16 kW and eleven 3 kW heaters make exactly 49 kW, which it summed to 49.00000000000001. That was every fault in 9 of 22 later runs, and 7799c8f faulted at a peak of 49.0 in 2 of 5.
  The load reaches the limit 25 to 38 minutes after the cut, where one or three doubted heaters are free and all the others are held. The ledger allows a free heater its mean draw, and it runs at full power. One run with no such devices peaked at 48.5 kW.
  The 49.6 kW was not traced. A battery's turn in such a minute would give it.
- **Fix:** Room is kept for the largest unmeasured heater to run flat out. Five runs then peaked at 46.5 to 47.2 kW, and five without it at 46 to 49.0. Room for all of them was [much worse](../the-room-as-a-witness.md#what-failed).
- **Test:** `TestRoomIsKeptForAllThatAnUnmeasuredHeaterCanDraw` in internal/decide/forecast
