# When a feeder drops out of a small event, the others make up too little

- **Status:** fixed
- **Found by:** the script of an earlier bug, on real servers
- **How it showed:** Two feeders of 200 homes are promised 160 kW, and all of one's homes are then excluded. From the 15th minute the other gave 110 to 122 kW. Before e7fc80fd it gave 137 and 145.
- **Cause:** Sections leaned only until the report was within two chance swings of the corridor, which is 20 kW here. The corridor's floor used to lie as far above the promise, and that hid the allowance. The report was suspected too, since it said 141 kW for a true 113. But that gap is there from the first minute, and is [the luck of that rig's twins](small_fleet_reported_above_its_twins.md).
- **Tried:** Allowing nothing under the promise while a make-up is in force gave 114, 122 and 124 kW. That still stopped 13 kW under the corridor.
- **Fix:** The allowance shrinks by what sections say that they are stuck short of, since that is no chance. Two runs gave 129 and 130 kW, and the traced one 148 from its 30th minute. It is that slow only at 90 times speed: the lean counts its delay in balances, which then come three times too seldom.
- **Test:** `TestASmallEventKeepsItsPromiseWhenAFeederDropsOut` in internal/decide/coordinator
