# A cancel in preheating frees homes more slowly than there is room for

- **Status:** open: plans still hold homes, though thermostats that resume lose no heat by it
- **Found by:** an outside check of 772eb2a
- **How it showed:** Six of 39 homes were held for 23 to 30 minutes of the cancelled cut, against 4 at 83ba994, on transformers that had room for one more each.
- **Cause:** The ledger is full. Every home that preheating has capped is charged its rated power until it may have reached the top of its swing, and 11 of 13 such homes and the other load make 43.4 kW of 44.1. On the transformer that was traced, three of them were at the top already and drew nothing, which the ledger cannot know. The two that waited were at 20.9 and 21.4 °C, and stayed above the 20.5 at which their thermostats call.
- **Tried first:** Only who waits. Homes were freed by the ledger's debt, so one at 20.7 °C waited while three at 21.5 went. They now go by temperature, though one whose turn is under way can still go ahead of a cooler one. The script still fails, with six homes held for 23 to 28 minutes. Freeing a charge because a device says that it is warm would let a wrong report overbook a transformer. Sharing the wait among all homes would pass the script and hold them for as many minutes in all. What is left to try is to book each home's swing from its temperature, as its normal draw is, with the judge taking it from the figures.
- **Fix:** Of thermostats that resume their own call, those that call are freed first, so the ones that wait would have been off anyway. The ledger and the judge still charge each of them a whole run. To stop that, both would have to believe what a device declares.
- **Test:** `TestACancelInLongPreheatingFreesHomesForTheRestOfTheDay` in internal/verify/sim/virtual, which is expected to fail, and `TestNoResumingThermostatWaitsInTheColdAfterACancelInPreheating` in internal/decide/owner
- **After longer preheating:** Homes [leave in turns](cancel_before_peak.md), unless [there is room to free them](preheated_homes_held_with_room_to_spare.md). After a cancel at noon they are under a plan for 3.5 hours, where `TestACancelInLongPreheatingFreesHomesForTheRestOfTheDay` in internal/verify/sim/virtual wants 3.3, so it is expected to fail.
