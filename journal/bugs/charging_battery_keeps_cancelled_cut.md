# A battery that was still charging kept a cancelled cut

- **Status:** fixed
- **Found by:** `TestOrders`, in seed 22003016, and `TestRestores`, in seed 9801265. A review of 42d6a50 found it in excluded homes
- **How it showed:** Eighteen minutes after a cancel before the start, a reachable battery had been sent nothing, and was still to supply its home for 90 minutes. Beside silent heaters, three of six batteries whose homes had opted out were still to supply up to 4.5 kW.
- **Cause:** It had turns from an earlier event until the cut began. With the cut gone, the first of those became its restart slot, and the transformer had no room for a slot to move by two hours. The withdrawal fitted only once those turns had passed, in the last minutes before the cut.
- **Fix:** It gives up the turns before its slot, which needs no room. An excluded home may be given no new hold, so its battery loses only its supply, and keeps its turns and slot.
- **Cost:** Such a battery is refilled later. In an excluded home its charging stays capped, and is listed as outstanding, until there is room.
- **Test:** The seeds in `TestScriptsThatOnceFailed` and `TestScriptsThatOnceFailed`, and `TestAnExcludedBatteryStopsSupplyingThoughItsSlotCannotMove` in internal/decide/owner
