# A defrost behind a hub could pass its cap

- **Status:** fixed
- **Found by:** real-homes-cold (scale 0.4, seed 8102) with every heater behind a hub
- **How it showed:** A device that had never reported when it was planned later took that plan, and drew 9.5 kW under a cap of 3.2 in a defrost.
- **Cause:** No setpoint keeps strips out of a defrost. Only the planner knew that, and only once it had heard of the hub and its meter. The hub ran under any cap that covered the compressor. A withdrawal could give such a turn too.
- **Fix:** The rule is now the hub's. From the first run that shows a true meter, or strips that it did not call for, it heats only under a cap that covers the strips. It stores that, and declares it as *RunsStrips*.
  It declines a first plan with smaller turns. The planner and withdrawals size turns by the declaration.
- **Test:** `TestAHeatPumpWhoseMeterCountsItsStripsRunsOnlyInTurnsThatCoverThem` in internal/hub/steward, and `TestAWithdrawalsTurnCoversTheStripsOfAHeaterThatRunsThem` in internal/decide/owner
