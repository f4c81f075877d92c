# Inverter heat pumps can be slightly cool, and still held, nine hours after a cut

- **Status:** open
- **Found by:** an outside script on real servers, at ec0fb001
- **How it shows:** Twenty inverters on a roomy transformer draw what their house loses, and 1.2 kW more for each degree that it lacks. Nine hours after a cut of two, they were 0.29 to 0.36 °C short in five runs, and 10 to 13 were still under a plan. Heat pumps that are on or off were 0.02 short. The script allows 0.35, so three runs failed.
- **Cause:** The transformer is roomy, but it is a feeder by itself, with a flat load of 38 kW. Its ceiling of 43 kW binds all night, and the cut is sized to leave 0.22 °C of debt under it. Inverters follow their caps closely and end a little beyond that. Heat pumps that are on or off reach 50 kW. The script held in two later runs of two, and one read 0.28. At 2a84f1a9 it read 0.39, with 11 still held.
- **Test:** `TestInvertersOnALevelLoadAreStillCoolAndHeldNineHoursAfterACut` in internal/decide/owner is expected to fail. Its 20 inverters are 0.35 °C short, and 6 are held. The simulator's own inverters do not show it: 100 on a level load ended 0.02 short
