# When a feeder drops out of a small event, the others make up too little

- **Status:** open
- **Found by:** the script of an earlier bug, on real servers
- **How it shows:** Two feeders of 200 homes are promised 160 kW, and all of one's homes are then excluded. From the 15th minute the other gives 110 to 122 kW. Before e7fc80fd it gave 137 and 145. The shortfall is shown.
- **Cause:** Sections lean only until the report is within two chance swings of the corridor, which is 20 kW here. The corridor's floor used to lie as far above the promise, and that hid the allowance. It now follows the report's band. In one traced run the lean stopped near 0.6, with 141 kW reported for the event. The feeder that was left truly gave 113.
- **Tried:** Allowing nothing under the promise while a make-up is in force gave 114, 122 and 124 kW. That is too little to call a cure, and it was not played on drawn nights, so it was not kept.
- **Test:** `TestASmallEventStillSettlesUnderItsPromiseWhenAFeederDropsOut` in internal/decide/coordinator is expected to fail
