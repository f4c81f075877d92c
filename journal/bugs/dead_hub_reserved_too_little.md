# Too little was reserved for a dead or stopped hub
- **Status:** fixed
- **Found by:** reading the reserve
- **How it showed:** Four like heaters behind one silent hub counted as two. A held battery counted as nothing, though it is free a minute after its hub dies.
- **Cause:** Each device was taken to die by itself, and to stay as it was.
- **Fix:** A home's devices add up. Tanks and batteries count whole. So does every device that a stopped hub gave back, with its strips.
- **Test:** `TestTheDevicesOfOneHubDieTogether` in internal/decide/planner/risk; `TestTheWholeDrawsOfDevicesThatStoppedHubsGaveBackAreReserved` in internal/decide/owner
